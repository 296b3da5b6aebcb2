# Key frames every two seconds, and a lead-in

## The problem

After a seek the first frame must be exactly the one asked for, within 500 ms. A compressed frame needs
every frame since the last key frame. Either every frame is a key frame, or a start between two of them
is sent a lead-in.

## Options

`experiments/key-frames/measure.py` ingests three generated 60 s lectures at 720p. None is real footage.
The rates include 64 kbit/s of sound, and the encoder's ceiling is 1,280 kbit/s. A lead-in's cost in
stream-seconds is its mean size, for a start at a random frame, over the lecture's bytes a second.

| Lecture | Interval | kbit/s | PSNR, dB | Lead-in, mean / most, kB | Stream-seconds |
|---|---|---|---|---|---|
| Slides | every frame | 1,332 | 19.0 | 0 | 0 |
| | 0.48 s | 1,016 | 41.0 | 54 / 68 | 0.43 |
| | 1 s | 581 | 43.6 | 66 / 73 | 0.91 |
| | **2 s** | 319 | 43.4 | 71 / 90 | 1.79 |
| | 4 s | 187 | 43.1 | 79 / 103 | 3.36 |
| Slides with an inset | every frame | 1,333 | 18.7 | 0 | 0 |
| | 0.48 s | 1,125 | 40.7 | 58 / 73 | 0.41 |
| | 1 s | 696 | 43.2 | 75 / 89 | 0.86 |
| | **2 s** | 422 | 43.1 | 85 / 118 | 1.61 |
| | 4 s | 285 | 42.8 | 104 / 159 | 2.92 |
| Camera | every frame | 1,334 | 29.8 | 0 | 0 |
| | 0.48 s | 1,049 | 38.9 | 45 / 66 | 0.35 |
| | 1 s | 876 | 39.0 | 73 / 119 | 0.67 |
| | **2 s** | 757 | 39.1 | 115 / 209 | 1.21 |
| | 4 s | 656 | 39.1 | 182 / 349 | 2.22 |

All key frames is out: text at 19 dB fills a whole slot.

We began with 1 s, expecting the lead-in to grow with the interval. For slides it hardly does. A lead-in
there is one key frame and almost nothing else, and key frames are most of the stream, so doubling the
interval nearly halves the stream and leaves the lead-in as it was.

Nor do lead-ins cost much bandwidth. The simulator gives `steady-study` 555 streams and 11.7 splits a
second. If every split took a lead-in, that would be 14 to 21 streams more at 2 s, or 3 to 4%, against
1 to 2% at 1 s. Going from 1 s to 2 s saves 14 to 45% of every stream, on both hops.

## What limits it: the wait

`experiments/key-frames/seek.ts` seeks to the last frame before a key frame of the camera lecture, in
Chromium against `convoy up`, on 12 cores of a shared machine. Each cell is the range, over three runs, of
the slowest of 12 seeks. The emulated link has 10 Mbit/s and 40 ms, and no TCP slow start.

| Interval | Loopback | Emulated link | The same, with the change below |
|---|---|---|---|
| 1 s | 230–234 ms | 378–382 ms | 303–314 ms |
| 2 s | 231–233 ms | 484–516 ms | 402–477 ms |
| 4 s | 359–415 ms | not measured | not measured |

At 2 s the first measurement broke the promise. The player was waiting twice: for the lead-in to come
through, and then for its 120 ms cushion, although the frames queued behind the lead-in had already built
one. It now counts the cushion from the stream's schedule.

So 2 s is the longest interval that fits, and it fits with little to spare. At 4 s, decoding 99 frames
shows even on loopback. `--key-interval 25` is there for audiences on slow links.

## Wrong turns

The camera's PSNR first read 28.4 dB at every interval from 0.48 s on. The script paired frames by their
timestamps, which differ between the two files. Paired by number, they give 39 dB.

## Charging

A stream is charged for its lecture's busiest 10 s, not its mean. On release night most viewers are in
the same ten minutes, so a video clip among slides would hit all their streams at once.
