# Let FFmpeg convert, and check its result against the input

## The problem

Release 0.2.0 got 26 ordinary files wrong or refused them. The worst cases were silent: half of a lecture was dropped,
the sound came 15 s early, or no caption showed. Each was a shape of file that nobody had foreseen, so 26 fixes would
have left the 27th as silent.

## Options

| Design | Why not, or why |
|---|---|
| Refuse every irregular file | Simple, and 0.2.0 did it for damage. But a lecture whose recorder died cannot be recorded again |
| Compute the clock ourselves from `ffprobe`'s packets | This was 0.2.0. FFmpeg mends timestamps as it converts, so the two clocks differed in just the awkward files |
| **Ask FFmpeg for its own clock, then compare** | A pass with `-c copy -f framecrc` gives the stretches in which each track has packets. The conversion lists what it decoded in the same form. Whatever is in the first and not in the second is a warning, whatever the cause |

The sound takes two passes. FFmpeg starts its filters afresh when the format changes, and those that count samples then
lose their place. So the first pass only decodes and keeps each packet's time, and the second fills the gaps.

Captions are the exception to "let FFmpeg do it". Its readers of WebVTT and SubRip stop without a word at the first cue that
they dislike, and take `.5` for 5 ms. A reader of our own can name the line. Other caption formats go through FFmpeg.

A file that is shorter than its recorded length is still refused: that is a copy that did not finish, and the whole file
exists somewhere. A file with no recorded length is kept as far as it goes.

## What new files showed

With the 26 right, a first batch of other files found three faults: interlaced pictures ended halfway, a very low frame
rate was taken for a second take, and an interrupted MP4 in fragments was refused.

A second batch of 76 files was judged by decoding what was stored and timing its flashes and beeps. It showed that the
comparison has a blind side: it cannot see what FFmpeg's reader never delivers.

| File | Before | Now |
|---|---|---|
| MPEG-TS whose sound begins at 13 s | No sound at all, and no warning. FFmpeg looks at the first seconds only | It looks at up to 200 MB, and a later track gives a warning |
| Matroska whose picture begins at 13 s | Refused as several takes | Black, then in step |
| Two WAV or FLV files end to end | The first alone, and no warning | A warning, when the last packet ends over 5% before the file does |
| A cue's text on the line of its times | The cue vanished | It is shown |
| Cue times with a dash for the arrow | Shown as text of the cue before | Refused, with the line |
| An MP4 in fragments, cut inside a table | No warning | A warning |
| An AVI file that was never closed | Refused as cut short, by a made-up length | Whole |
| A voice on the fourth of six channels | Silent, with a warning. That channel passes for the bass | Heard |
| A voice 50 dB too quiet | No warning | A warning |

A capture that began between key frames was also a little wrong. Its first picture was shown from 0:00, two seconds before
its sound. The screen is now black until then.

The test of unread bytes skips MP4 and AVI, whose tables come last and can be as large as the pictures of still slides.

## Left as it is

Two MPEG-TS takes with different stream numbers give the first take, and warnings that name the other's tracks. Takes end to
end in Matroska, MP4 and FLAC are refused. TTML captions are refused, as FFmpeg 5.1 cannot read them.

## Four more, after 0.3.0

Each was wrong with no true warning, because the scan and the conversion shared FFmpeg's mistake.

| File | Cause | Now |
|---|---|---|
| Raw AAC, 6 s at 48 kHz and 6 s at 16 kHz: 8 s long, or 24 s the other way round | The file has no clock, and FFmpeg makes one from the first rate. MP3 and Ogg were refused or stretched for the same reason | Sound alone that changes format is decoded to one format first, and its samples are its clock. With a picture, more sound than its clock has time for gives a warning |
| MP4 at 32 × 18 for 0.2 s, then 720p: all of it tiny | The header has the first size | Key frames give each size and its time, for about 1% more work. The largest size that lasts wins. The most common one would shrink a slide in a camera's recording |
| A dead channel | Nothing compared the channels | Their levels are compared each second, and where one is 18 dB down both get the sum. Copying the live one would lose a faint second microphone |
| Three takes of 12 s in a VOB: 60 s | The parser gives a take's last sound packet after the next take's first picture, so FFmpeg moves the clock twice | A gap as long as a step back of the raw clock is a seam, and FFmpeg is told to close gaps of that length |

The first guess for the VOB was that any joined VOB fails. Of six kinds only one did, with AC-3 and no DVD packing. Afterwards 24 random
files of two to five takes, in nine kinds, were all whole and in step. One limit stays: where a dropout of one track is longer than the take before a seam,
closing the seam would put the sound out of step, so its gap is kept, with a warning.

Progress was FFmpeg's first pass alone, which is 14% of the time for 15 minutes of sound. Each pass now has a share by its measured cost,
and that file showed 30%, 62% and 91% after 52%, 77% and 99% of its time. An upload has 3%, however long it takes.

With 0.3.0, `benchmarks/library/ingest.py build/convoy 3` on four cores converted a list of 720p camera recordings at 10.6 times real time, in 170 MiB each,
and 1080p slides at 7.5 times, in 300 MiB. Alone, 180 s of them took 32 s and 46 s, in 260 and 520 MiB. A minute of 720p now takes 42.0 s of user time, against 41.4 s (two runs each).
