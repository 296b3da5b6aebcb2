# Publishing in pieces

## The problem

An hour of 1080p slides with a speaker took 1.13 core-hours, and was watchable after about 30 minutes. A studio gave one FFmpeg four threads, a second studio stayed idle, and a restart began again.

All figures are from generated footage (`benchmarks/library/publishing.py`), on a Xeon that other work kept busy. Most are one run, and runs differed by a tenth.

## Where the time went

Thirty seconds took 34.4 core-seconds with FFmpeg's own choice of threads on 12 cores, and 23.1 on one core. We took that for the price of threads, and expected pieces to save a third. [They did not](#the-result): the 12 cores were also shared.

| On one core | Core-seconds for each second |
|---|---|
| x264, all four renditions | 0.43, of which 0.25 for 1080p |
| Shrinking | 0.13 |
| Decoding | 0.07 |
| Sound: decoding, listening, Opus | 0.02 |
| Surveying key frames, twice | 0.02, and more in a short clip |

One decoding already fed all the renditions.

## A quicker encoder lost

Eight seconds at 720p, on one thread. The times include 0.1 s of reading, and are the least of three runs only where marked.

| Setting | Slides: s, kbit/s, dB | Camera: s, kbit/s, dB |
|---|---|---|
| **`veryfast`** (of three) | 1.03, 373, 44.2 | 1.68, 934, 35.8 |
| `superfast` | 0.72, 635, 45.8 | 1.17, 1,357, 35.6 |
| `superfast`, CRF 27 | 0.66, 511, 44.2 | 1.11, 1,099, 35.6 |
| `ultrafast` | 0.55, 1,268, 48.8 | 0.79, 1,368, 35.8 |
| `subme=1` | 0.83, 394, 44.1 | 1.26, 1,110, 35.8 |
| No weighted prediction (of three) | 0.96, 373, 44.2 | 1.73, 933, 35.8 |
| That, and no look-ahead, CRF 27 (of three) | 0.83, 442, 43.0 | 1.45, 851, 35.2 |

At the same quality `superfast` saves a third of the encoding, once, and adds 37% to every stream of slides, for ever. Nothing else gained more than the noise without costing bytes or quality.

Key frames that follow the picture were not built or measured again. [The wait for a seek](key-frames.md) is set by the longest distance between two, which is at its limit of 2 s. Following the picture
could then only add key frames, or move one in seven to a change of slide, and players, trims and thumbnails all count on a fixed interval.

Making the two lower renditions of the standard one, not of the 1080p picture, cut decoding and shrinking from 2.0 to 1.5 s for 10 s. It costs 0.18 dB at 480p and nothing at 270p.
Making the lowest of the middle one too gave 1.4 s, and was left out as it blurs twice.

## Pieces

| Option | Verdict |
|---|---|
| Copy the packets into short files first | Loses the container's rotation and colours, which then need carrying by hand |
| Cut the sound too | Opus, the limiter and the repairs all have memory. Whole, it takes a minute of one core for an hour, beside the pieces |
| **Each piece seeks in the file, keeps the lecture's clock, and runs the whole's filters between two `trim`s** | Every rule about looks, late pictures and held slides holds unchanged |

A seek may go wrong in ways that no survey shows: a false key frame, or a parameter set that was sent only earlier. So nothing is assumed. A piece decodes one picture past its end, and its hash must be that of
the next piece's first. The first piece begins at the file's start, so that carries on through all of them. If a seam differs, or a decoder complains, the old single pass runs, and gives the old warnings.
MPEG-TS and its kin are never cut, as FFmpeg mends their clocks as it reads.

A piece begins just after one of the source's key frames, so at most 2.4 s are decoded twice. The survey's two passes over the key frames are cut up too, as a decoder's threads do not share key frames that are far apart: one of them took 23 core-seconds for an hour.
There too neighbours must agree. The first test of that met a real disagreement, as FFmpeg gives unmarked pictures the colours of earlier ones.

**A seam refills the encoder's buffer.** With noise under a ceiling of 200 kbit/s, the busiest 10 s took 2,100 kbit whole, and 2,180 with a seam. We first lowered the rate by the 90% of a buffer that x264 begins with, which gave 2,000, and
wasted 5%: it spends only down to half. So pieces have 96% of the rate. That matters only to pictures that reach the ceiling.

## Several studios

Finished pieces go to the library, named by a hash of their filters and settings. A studio marks a piece before it begins, and the upload's own studio leaves marked ones until last. Then it makes any that is still missing.
So nobody waits for anybody, marks need no expiry, and a restart is the same case as a helper that died. The price is up to one piece for each of its cores made twice, and that each helper fetches and surveys the original.

The confined process still has no way to the library. It asks by a line of output, and the studio answers by a file.

**What went wrong.** Every mark had the same bytes. The bucket's client takes an object with its own bytes for its own write, so in a bucket each piece seemed new. Only the test against a real store showed it.

## What already fits

Judging a stream by its fields would need every rule of every browser's decoder. Instead one frame is encoded with our settings, and the file's parameter sets must be those, byte for byte, at each key frame.
Its times and rate are checked packet by packet. The lower renditions still decode it, and any complaint has it encoded after all. So a recorder's own H.264 never passes, and an export does.

## The result

Through a studio, from the upload's end until an edge describes the lecture. Three cores, which builds also used, so the waits say little. One run each. Each cell has the wait, and core-hours for each hour.

| Recording | Before | In pieces | Plain FFmpeg |
|---|---|---|---|
| 1 minute | 65.3 s, 0.92 | 51.0 s, 0.84 | 26.1 s, 0.72 |
| 3 minutes | 135.0 s, 0.82 | 50.5 s, 0.73 | 108.0 s, 0.72 |

The renditions' rates were the same within 2%. **Half of the processor time was the aim, and was missed:** about a tenth is saved. The four encoders alone take 0.43, so it needs fewer renditions or more bytes.
At 0.73, an hour would keep 32 cores busy for 82 s. That is arithmetic, and no measurement.

## Not built: the standard rendition first

It needs a second decoding, about 12% more processor time. On 32 cores it could gain little, as the sound takes most of the time that all the pieces do. On four cores it would be watchable in about 40% of the time.
It also needs a lecture whose renditions change while students watch, and a record that a crash has left one without the rest.
