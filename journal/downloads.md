# Downloads and HLS

## The problem

The player needs WebCodecs and WebSockets. A television has neither, and a student behind a filter read only "Can't reach the video service".
Both an MP4 file and HLS had to come from the stored frames, with AAC in place of Opus, without delaying a frame, and with memory that does not grow with the lecture.

## Where to mux

Only the last was built. The others were judged on paper.

| Option | Against it |
|---|---|
| libavformat in the edge | Every node and command would load FFmpeg's libraries: `ffmpeg -version` takes 92 ms, and `convoy --version` 27. An MP4's index grows with the lecture, and a resumed download needs all of it first |
| An `ffmpeg` for each request | Those 92 ms for each segment, the sound converted for each student, and no length or ranges |
| Boxes written by our own code | Not a well-kept muxer |
| FFmpeg once, with its files stored whole | Stores every picture again, and the largest twice |
| **FFmpeg once, with its files stored without the pictures** | A wait after a teacher allows downloads, and after a trim |

Each NAL unit is found in FFmpeg's output by its bytes, so nothing parses MP4. A piece's checksum is of the rebuilt bytes, so damage on either side is refused.
The copies are made from what the trim leaves and carry the lecture's `cut`, so an edge knows nothing of trims but that it must be equal.
Studios make no claims on this work. Two that are idle may both copy one lecture, which wastes a minute of a core for each hour.

## Fragmented MP4 lost to MPEG-TS

HLS was first made of fragmented MP4. hls.js played and sought it in three browsers, and FFmpeg read it from end to end, so every test passed.
The benchmark then asked FFmpeg 5.1 for the middle, and got no picture. It fails so on its own local files too, in one file or many, and does not with MPEG-TS.
Players on televisions are often built on it. MPEG-TS interrupts a picture every 184 bytes, and each interruption costs 20 stored bytes.
To go back, pass `-hls_segment_type fmp4` in `hls.cpp`, and search its files as the download is searched.

The cores were shared with other work, so the times by the clock are upper bounds. Making was run once, and each download three times.

| Lecture, HLS's container | Frames, MB | Stored copies, MB | Making, s of a core | Download: MB, first byte, all | Edge's peak, MiB |
|---|---|---|---|---|---|
| 5 min of camera, MP4 | 67 | 8 | 4.8 | 41, 15–20 ms, 0.34–0.45 s | 72 |
| 3 h of slides, MP4 | 899 | 301 | 126 | 505, 20–28 ms, 4.7–6.3 s | 75 |
| 40 min of camera, MPEG-TS | 521 | 154 | 34 | | |

So MPEG-TS stores 230 MB for an hour of camera, where fragmented MP4 stored 100. Most of the difference is regular, and compressing the pieces has not been tried.

## Giving way

The edge's room answers one question: how many bytes a second are spare. That is half of what bookings leave, and nothing in any trouble.
Transfers take turns of 5 ms of that rate, on a thread of their own, so the deciding thread sees only requests where there are socket threads.
Their bytes and processor time are left out of the gauges, which would take them for another program's and lower the viewers' room.

On three cores with the whole cluster and the players, 300 viewers at 1 Mbit/s watched for 30 s beside 16 downloads, which got 4.0 GB.
No frame was late, nobody was refused and no promise was broken. The longest start took 94 ms. That is one run, limited by the processor and not by a link.

## Links

A link is the token, encrypted with the lecture, its cut and an expiry. So sign-outs, retired keys and releases are judged by the code that judges tokens.
The price is a link of several hundred letters, which nobody can type into a television.
