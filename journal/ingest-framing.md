# Find cuts and zeros by a container's own parts

## The problem

At 0.4.0 five special cases looked for unfinished copies, each for one container and with its own threshold, and
testers kept finding the next. Captions in brackets, closed captions, chapters and sound above full scale were lost
with no check at all.

To measure it, 194 sound files were made with FFmpeg, GStreamer, MKVToolNix, MEncoder, SoX, LAME, flac, oggenc and
opusenc, about half of them black or silent. Then 29 were damaged in four ways: cut at a half, cut at 96%, zeros
after 96%, and 8 KiB of zeros at 40%. All are generated, and last 6 s or less but for a few. No camera's file was tried.

## Zeros and cuts

| Design | Sound files warned of or refused | Damaged files that passed in silence |
|---|---|---|
| 0.4.0's special cases | 15 | 35 of 116 |
| 256 zeros outside every packet | 20 by that check alone | Not run |
| **Step through the parts by their sizes** | 5 | 11 |

The second was the plan, as it needs no knowledge of formats, and on 46 files it had flagged only ASF. On these it
also flagged MXF's fill, MPEG's stuffing, a DVD's navigation packs and a WAV file's table of peaks. Telling those
from damage takes the format's framing, and that is then the whole check: a part is stated to end beyond the file, or
zeros stand where one should begin. Each format gives only the length of a part, in about six lines. Formats with no
such parts are searched for 4 KiB of zeros. Their longest sound run was 2,307 bytes, on a video CD.

The five that remain were refused before too. FFmpeg cannot read its own AIFF or W64 from a pipe, nor AMR's silence.

A size that a recorder made up must not pass for a cut. Those found were 0, and just under 2^31, 2^32 or 0x7F000000.

**What went wrong.** "Torn, and it states a length" refused an FLV file whose recorder had been killed, as that states 0.
Killing real writers found it, and cutting finished files had not.

**What cannot be decided.** A cut between two packets of a format that states no length gives byte for byte the file
that a recorder writes when it is stopped there. Zeros in uncompressed sound are byte for byte a muted passage. All
that passed in silence are zeros in such sound, but for one MPEG file that was cut between two packs.

Two needless warnings went by general rules. An ID3v1 tag, the last 128 bytes, is no part of any container. And zeros are
stuffing in an MPEG file whose parts are all in their places. Zeros after MPEG-TS, or after fragments of MP4 with no
closing index, still warn: they are byte for byte a longer recording whose copy was not finished.

## Pictures that share a time

Packets that repeated a time were valued in seconds, with an exception for VP8's hidden frames. Decoded pictures need
none, and no sound file had two with one time. Up to eight are a recorder's burst if the next picture soon follows. Any
others give a warning, and a third of all the pictures is refused as another take. So a short second take in a copied
file, which was refused from 3 s, is now warned of. The search for a second Matroska header stays, as its tests need it.
A last picture that repeats a time also warns. It is just what a copied second take of one slide looks like, and
only somebody who watches can tell whether the hidden picture mattered.

Takes of Ogg video each have their own decoding tables, so they are encoded once more, at a high quality, onto one clock.
A constant frame rate there added 0.9 s after a still ending, which FFmpeg extrapolates.

## Sound above full scale

| Design | Why not, or why |
|---|---|
| Keep floating point between the passes | 1.4 GB an hour, and one NaN would spoil every filter after it |
| Decode again if the first pass clipped | FFmpeg mends a clock by all the tracks that it reads, so sound alone may get another |
| **24-bit FLAC, 48 dB down** | The same 16 bits below full scale as before |

Scaling by the highest peak would let one bang make a lecture faint. So the gain brings nine seconds in ten within full
scale, and a limiter takes the rest. That rounds down, or one wild sample would set the gain of a recording under 10 s. An ordinary tone kept its level to 0.1 dB, and its time to one sample. Two minutes
of 360p took 27.0 and 29.9 s of user time, against 27.1 and 27.5 s, on a busy machine.

## Captions

FFmpeg's SubViewer reader drops a line that begins with a bracket, so SBV is read with SubRip. Its LRC reader ate the
bracket, and its SAMI reader any cue with a bare `<`. Those signs now pass through as stand-ins. TTML is read with Expat.

Closed captions ride on tiny copies of the pictures that carry them, made in the main pass. That gives them the
lecture's clock, with no second decoding. Handing those straight to FFmpeg's decoder lost a last line that is never
cleared, and it cannot part two channels of one field. So the bytes are sorted by channel first.

FFmpeg also begins a cue at the last return or clearing, so words that roll up or are painted came as early as the pause before them was long.
Orders now wait for their words. TTML's `00:00:01:500` was read as 500 frames, 16 s late, and is now refused.

SCC files had the same faults, so they now take the same path. Their codes go out one to a frame, as the format says.
FFmpeg gave a whole line its first time, which showed a loaded caption early by the time that it takes to load. Painting in
a new place ends a cue, or a row that was painted over would be lost. The first try put that before all the waiting
orders, and a closing order for italics then wiped a row's first letter. FFmpeg also ignores a backspace, so `45`, corrected to `54`, read `4554`.

Words before a field's first order, as where a recording begins in mid-line, name no channel. They go to that of the
first order, unless it ends a programme's details. Dropping them, as a television does, lost up to a caption in silence.

A TTML paragraph was one cue, which showed a timed answer with its question. It is now cut wherever a span begins or
ends. That repeats words, so a file's cues are limited to 16 MiB.

**What cannot be decided.** Directly below a cue whose times have fractions, `10:30 --> 11:00 break` may be words, or the next cue
with three slips: no blank line, no fractions, and text beside its times. It counts as words. If the times stand alone
between two lines of text, either reading is likely, and the file is refused with that line.

## Lists

A file's time was a guess at whether it had been edited. Only the operator knows, so `--vouch` asks once and stores the
whole digest. It takes the place of the samples, which at first stayed among several sources, so that a second
`--vouch` accepted an edited file. There it is marked `-unordered`, as early releases kept no order. A course of `17.0` gives a warning and no refusal, because codes such as 6.00 exist, and a corrected list shares the lecture.
