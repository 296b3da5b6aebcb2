# A cheaper night

**While viewers arrive, the cluster takes 13 to 15% less time: the edges 8 to 11%, and the store 44%. Stored video gained nothing that we can show.**

## The problem

A shortened night cost [59 to 64%](towards-the-full-night.md#with-resting-servers-and-the-pacer) of 0.4.0's time, where 60% was wanted. The profile was flat, and two runs differ by more than most ideas gain.

## Many switches in one run

Every node drew its switches anew each second, and logged its processor time. A fit then took out each node's and each second's own level (`experiments/drawn_switches`).
The load was release night with TLS, 31 edges and 42,000 playing viewers, on 32 idle cores. The first arrivals were hastened, and those in the measured 50 s came at their true rate.

| Switch | Effect on that role, in two runs | |
|---|---|---|
| An edge's turns of 4 ms in place of 2, with short ones after a play or a greeting | −4.5%, −4.1% | **Adopted** |
| 6 ms, and 8 ms | −6% and −8% | With all mixed, first frames at p99.9 went from 20 to 35 ms |
| A replica's turns of 4 ms, where it woke for each message | −32%, −30% | **Adopted**, with short ones for a prompt request or a catch-up |
| 1 ms, and 2 ms | −12% and −21% | |
| A stream server's turns of 4 ms | −3%, −4% | Too little for 2 ms of each start |
| An edge asks TCP about its 64 watched links a quarter as often | −2.4%, −3.1% | **Adopted in another form**, which we did not time alone: a link with nothing under way is not asked about |
| Messages are built in reused memory | −0.5%, −0.7% | We had expected 2 to 4% |
| Huge pages, touched at the start, on half of the nodes | None that shows | We did not check that they got any |
| A replica waits 16 to 32 ms for others to share a sync, not 8 | −1 to −2% | See below |

These runs' totals were 7 to 11% above what the effects predict from the runs with no switch. Even the handshake threads, which no switch touches, were that much slower. We did not find why.
So the table ranks ideas, and only [the last one](#the-sum) says what was gained.

## Newcomers forced the store's syncs

The last row should have gained much. It did not, because each newcomer made two prompt requests, and each of those ended the wait for everybody.
One asked whether a one-time link was spent. The other was a player's second save, which inherited the haste of the first as it queued behind it.
Both now share a sync. We did not time this apart from the replica's turns.

In the runs below that save was gathered, like any routine one. But 17 viewers then went back in `NobodyGoesBackHoweverDeepAnEdgesBacklog`.
We did not trace them, and the save leaves at once as it did before.

## Messages that the brake splits

Fast streams that planned nine frames a message sent 4.5 on average, which added a seventh to all writes. A window at full speed has room for one more frame than the last.
So a lone viewer's few seconds of small messages are repeated for a minute, to the whole crowd that they join. The simulator had no brake, so the earlier tuning never saw that.

These are simulated with a brake, on seed 1 (`experiments/chasers_messages`). Messages are for each 25 frames in the first 420 s, and streams are those of the rush.

| Rule | Messages | Streams | New lecture |
|---|---|---|---|
| Before | 4.80 | 53.28% | 5.83% |
| A chaser that has long messages keeps them | 4.70 | 53.28% | 5.84% |
| A short chase has long messages if the merged stream will chase on | 4.47 | 53.31% | 5.86% |
| **Both** | 4.40 | 53.33% | 5.89% |
| A stream of three or more first earns its lead, by 8 s at nearly nominal | 4.50 | 53.37% | 6.04% |
| Long messages from a third of the gap | 4.41 | 53.34% | 6.00% |
| Both, and a third more lead on slow streams | 4.10 | 53.54% | 5.95% |

Real nights have 53.9% in the rush, so the last row would leave too little of the 54.3%. With both rules, `steady-study` needed no more streams at full size, and 1% more with 1,000 playing.
`brief` needed 1.1 to 1.4% more. So the product leaves out lectures that are near the promised fraction, and chases after which no other stream is in reach. That gives back a part of the gain, which we did not measure.

## The sum

Mean cores over 30 s of the same load, in two alternating pairs. No run broke a promise.

| | c3495382 | With all of the above |
|---|---|---|
| Edges | 6.66, 7.00 | 6.13, 6.25 |
| Store | 1.27, 1.31 | 0.71, 0.73 |
| Stream servers | 0.49, 0.51 | 0.48, 0.49 |
| Generator | 5.41, 5.63 | 5.35, 5.46 |
| Streams per playing viewer | 85.94%, 85.99% | 86.09%, 86.01% |
| First frame at the median, ms | 11.0, 11.3 | 12.0, 12.2 |
| At p99.9 | 18.4, 18.8 | 21.6, 21.8 |

## Stored video

A profile of `benchmarks/video/run.py` divides a viewer-second's 260 µs so:

| Thread | µs | Of which |
|---|---|---|
| The edge's sockets | 118 | `sendto` 70, the cipher 15, fetching frames from memory 15 |
| Its deciding thread | 36 | Nothing above 4 |
| Its video thread | 29 | `recv` 12, the cipher 11 |
| The stream servers | 79 | `sendto` 26, the page cache 23, the cipher 7, the checksum 3 |

By that, sealed media and `sendfile` would save about 35, or a seventh. That is an estimate. It needs a second stored format and a second kind of link, so we did not build it.

One run drew switches for video. With only one edge and two servers its noise was about 5%, and nothing stood clear of that: larger deliveries, decrypting past the cache, prefetching a message's frames, or no advice to the page cache.
Reading into reused memory gave the servers −6%, and we kept it.

| Microseconds | Before | After |
|---|---|---|
| In turn, on five cores of a busy machine | 274, 255 | 260, 248 |
| Three at once on another machine, six cores each | 364, 362, 358 | **404, 396, 389** |
| nginx with a cache there, whose clients fell 4 to 6 s behind | 709, 715, 741 | 745, 760, 744 |
| A fourth beside those, with nine frames a message in place of five | 353 | 388 |

So one machine shows a small gain, and the other a loss. In both, the edge's video thread also had turns of 2 ms. It now has 1 ms again.
We had expected nine frames to save an eighth. They saved 2%, so heavy video keeps five.

### Three rounds against nginx

These ran in turn on six cores at `9d202ced`, with no refusal or violation. **The first misses the 0.6 that every round should keep.** nginx alone was not run.

| Seed | Edge | Stream servers | Convoy | nginx with a cache | Ratio |
|---|---|---|---|---|---|
| 1 | 180 | 82 | 262 | 434 | 0.604 |
| 2 | 161 | 75 | 236 | 468 | 0.504 |
| 3 | 165 | 77 | 242 | 462 | 0.524 |

One later run on five cores, with no nginx beside it, took 245: 170 at the edge and 75 at the servers, against rooflines of 75 and 35.
In 8 s of its profile, `sendto` was 37% of the edge and 33% of the servers, and `preadv2` 27% of the servers.
The inner link's cipher was 5% of the edge and 9% of the servers, or about 16 µs. So most of the seventh that sealed media might save would have to come from `sendfile`'s fewer copies.
