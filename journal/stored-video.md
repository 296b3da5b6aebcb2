# Stored video, from the page cache to the socket

Figures are microseconds of processor time for a viewer-second, from `benchmarks/video/run.py`: 1.5 Mbit/s, TLS and half a stream
a viewer. The cores were reserved, but builds shared their caches and memory. Each figure is one run.

## The problem

Synthetic frames had hidden the cost. With 2,000 viewers, stored lectures took 451 and 426: about 260 at the edge, of which 107 on its
deciding thread, and 176 at the stream server. Frames were copied into strings, deliveries, blocks and messages.

## What each change gained

| Change | Before | After |
|---|---|---|
| Frames pass as slices, and a thread of the edge reads its stream servers | 426, with 104 on the edge's deciding thread | 429, with 57 |
| Runs of up to eight frames, gathered disk reads, fewer listings of the folder, and 1 ms between that thread's turns. The second run had 4,000 viewers, which thins fixed costs | 429 | 327 |
| Of those, the disk reads: `finish_task_switch` and spinlock releases, in the stream server's profile | 22% | 9% |
| A TLS record is copied together, then encrypted in one call (a probe, on cold memory) | 55 | 47 |
| A connection's state is fetched early | Not measured alone | |

**Our first guess was wrong: removing the copies gained nothing by itself.** They had been what fetched a frame from memory, and the cipher
then waited for it in their place. A second of video is encrypted in 20 from the cache, in 45 from memory in pieces of 60 KB, and in 71 in
single frames. So frames must lie together, and one copy remains, into the TLS record.

The longer runs cost streams: 47.65% became 47.68% on a simulated release night at a scale of 0.3. The link's bytes are still what
Protocol Buffers would write, so 0.4.0 can be at either end. A slice keeps its whole block alive, so a viewer with a backlog gets copies.

## The result

| Viewers, and the edge's cores | Edge | Stream servers | Refusals | Violations | In the same round |
|---|---|---|---|---|---|
| 3,000 on 2 | 152 | 96 | 211 | 0 | 0.4.0 429 with no refusal, nginx with a cache 455, nginx alone 195 |
| 3,000 on 2 | 176 | 113 | 23 | 0 | nginx's viewers fell behind, which ended the round |
| 3,000 on 3, an earlier build | 219 | 115 | 0 | 0 | nginx alone 277. With a cache its viewers fell behind |
| 10,000 on 4, an earlier build | 215 | 105 | 0 | 0 | |
| 10,000 on 4, twice | 166, 167 | 103, 102 | 0 | 0 | |
| 15,000 on 4 | 212 | 115 | 18,835 | 26,754 | |

At other times nginx with a cache took 567 and 662. The refusals with 3,000 came in the first 10 s, and we did not find their cause. Nor did we find
whether the edge or the eight cores of the players and servers failed first with 15,000.

## What lost

**Huge pages that are used again** (`experiments/huge_pages_for_video`). Side by side, with 2,000 viewers on one core, 245 became 239 and 272 became 249, nearly all
at the stream server. But first frames at p99.9 rose from 98 and 111 ms to 133 and 188 ms. With 10,000 and 15,000 viewers promises broke, and clearing
new huge pages was 72% of the stream servers' profile. In two more pairs on one core, three of the four runs had refusals, and one without the patch shed viewers and broke promises.
mimalloc's huge pages gave +3% once and −7% once.

**`mmap`.** Mapping and encrypting a block took 67, against 30 to read it and 45 to encrypt it later. A hung disk would block the thread that sends.

## One pass at the stream server

A disk thread read each block two seconds early, so it went out to memory, and the deciding thread fetched it back to encrypt it. Now that thread only decides which frames
go. The link's own thread reads them from the page cache with `RWF_NOWAIT`, checks them, encrypts and writes. A stream's first block, and any
that the page cache lacks or that is damaged, still comes through a disk thread. So do all blocks of a bucket's cache, and of a file system without that flag.

| Viewers | Seed | Edge | Stream servers, and their deciding threads | nginx with a cache | Ratio |
|---|---|---|---|---|---|
| 3,000, before | 2 | 175 | 109, 55 | 520 | 0.55 |
| 3,000 | 2 | 179 | 89, 4 | 520 | 0.52 |
| 3,000 | 3 | 170 | 83, 4 | 504 | 0.50 |
| 3,000 | 1 | 193 | 93, 5 | 465 | 0.62 |
| 3,000, with a profiler | 1 | 191 | 90, 4 | | |
| 3,000, with another test on the edge's cores | 1 | 244 | 93, 4 | Its viewers fell behind | |
| 10,000 on four cores | 1 | 175 | 86, 3 | | |

Builds kept the machine busier than for the table above. The thread and the reading were not timed apart. First frames fell from 36 to 29 ms at the median.

**We expected the servers' cost to fall by 45%, and it fell by 18%.** In their profile, copying out of the page cache is 17%, finding its pages 11%, the cipher 8% and the checksum 3%.
Most of the rest is TCP and wake-ups. Some kernels may still wait for a file's block map under that flag, so a local disk that hangs altogether could stall the thread. Its edges then give the server up.

## The refusals on a fresh edge

The run with another test on the edge's cores had 231 refusals, all `edge_full`, and 904 violations. A node prices its work by what it has measured, and a young one has measured little.
In a unit test, one early second at 70% of the processor cuts its room to 7%. The earlier 211 came while edges had huge pages, whose first touch is such a cost.
That is our best explanation, and no proof. A listing of the folder just as viewers came caused none in two runs, and no other run with 3,000 had any.

Smoothing the reading over 3 s mends that test. But a node on slow cores then learns too late, and four simulated rushes failed, so we took it out.

## Not built

- **Media sealed at ingest, and `sendfile`.** A stream server's roofline would fall to 26 a stream. It needs a second stored format and a second kind of link, and `sendfile` blocks on a hung disk.
  Over loopback the edge would then be the one to fetch the bytes from memory.
- **Checking a block once for all its streams** would save under 5 a stream.
