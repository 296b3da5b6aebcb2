# A trial of publishing in pieces

An independent tester (a model) ran the real programs on generated clips of 30 to 90 s, mostly 72 pixels high. Each source picture showed its number in stripes.
Each clip was ingested by the program before [the pieces](publishing-in-pieces.md) and the one after. Every frame of the largest rendition was compared at 16 by 16 pixels, and the sound's packets byte for byte.

## Pieces: no difference found

All 54 clips had the same frames, pictures and sound. All but 10 were really cut.

| Tried | Clips |
|---|---|
| Rates | Variable, 12.5, 23.976, 50, bursts 13 s apart, a slide every 3 or 11 s, one still slide |
| Key frames | 33 s apart, open groups, five B-frames, intra refresh, `--key-interval` 1, 7 and 100 |
| Formats | MP4, MOV, Matroska, WebM with and without an index. H.264, HEVC, VP8, VP9, AV1, MPEG-2, MPEG-4, QuickTime RLE, PNG |
| Clocks | An edit list that begins between key frames, none at all, negative offsets, a start at 100 s, sound or picture over 20 s late |
| Lengths | 29.96, 30, 39.96, 40 and 40.04 s |
| Pictures | Rotated, interlaced, a second track. A change of size, pixel shape, depth, range or HDR before, at or after a seam |
| Detail | Noise only in the last part of a wide picture, or at the parts' border. Both got the sharp rendition |
| Damage | 600 zeros in five files. Each was converted whole, with the old warning |

Four exports came back with identical pictures, as did copies of one in Matroska and cut short. A copy with a rotation or another shape was encoded again, as by the old program.
One clip drew [a false warning](bugs/long-first-sound-packet-warns.md) from both programs.

## Faults in mid-conversion: nothing wrong or left over

| Fault | Result |
|---|---|
| A studio is killed, or stopped | The next made the four missing pieces of five. One lecture, the same as the old program's |
| The stored piece is cut short meanwhile | It was made again |
| A studio is frozen until another has finished | One lecture, and no piece after it woke |
| The upload is deleted, and another of the same length and size follows | The second had its own pictures, and the first's pieces went |
| Two studios | They made three pieces each, so one twice |
| `ingest` gets SIGKILL, SIGINT or SIGTERM | No FFmpeg lived on, and the next ingest deleted the draft |
| `ingest` is frozen while another runs | Both lectures were added |
| One piece's FFmpeg is killed, or the file is replaced or deleted | Exit code 2, with the reason |

## Ids

The README's ingest beside `convoy up` works. With no settings, the message says to run `convoy up`. With a cluster that has never run, it says to start it or pass `--not-restored`, which works. With edges, stream servers or the director frozen, an ingest took up to 3 s longer, and printed no warning.
No id came twice through restores with the cluster killed or restarted. [With half of it silent, one did](bugs/half-down-cluster-reuses-id.md), which is mended.

## Not tried

A bucket, real recorders' files, clips over 90 s, edit lists with several cuts, a running cluster whose store is not founded, and the smaller renditions' pictures.
