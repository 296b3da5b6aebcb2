# Near and distant stream servers

## Distance

With slots to spare, 0.4.0 refused real video when its stream servers were 80 ms away, and small frames at 120 ms.
Each of the first three rows has a test in virtual time that fails without its change. They were not timed apart on real programs.

| Cause | Change |
|---|---|
| After the store's read, a server was left 50 ms, less than its round trip | It gets its round trip too, unless the player gave less time |
| Asking a second server withdrew the first, whose answer was often on its way | They race, which holds two slots for a moment |
| A pace order and the frames that it brings took a round trip out of the lead | The order names the position a round trip later |
| A new TCP link needs five or six round trips for its first lead-in | A link of over 20 ms is first sent 1 MB of padding, in doubling steps |

One run each, with four edges, six stream servers and ten starts a second, through `convoy net`:

| | Starts | Refused | Violations | First frame: median, p99, maximum, ms |
|---|---|---|---|---|
| 128-byte frames, servers and store 120 ms away | 947 | 0 | 0 | 132, 264, 413 |
| Stored video of 1.4 Mbit/s, servers 80 ms away, no padding | 522 | 3, in the first second | 0 | 121, 281, 471 |
| The same with padding | 522 | 0 | 0 | 109, 210, 274 |

**The aim of 150 ms at p99.9 is missed.** We did not trace the slow starts that are left. BBR holds a busy link to four packets for 200 ms in every 10 s, which would fit.
We had expected that to cause the refusals too, and it was the cold window.

Silence is no round trip, so the 820 ms after which a server is given up stay as they were.

## Zones

A subset now follows the old rule twice, inside the zone and outside it. One subset over all servers would leave an edge of a small zone one or two near ones.
That doubles the links, and those to other zones [sleep](sleeping-links.md).

We first meant to let a stream stay where it was opened. But the streams that last longest have the largest audiences, and would be victims of two zones' failures.
So they come home as in a drain, once newcomers have a sixteenth of the zone's slots left. With no such margin, each move would send the next newcomer away.

## Sharing a bucket's lectures out

An edge chose by hash among the servers in the lowest step of 20% of load. As a cluster fills, servers wait at a step's end while the last few take every lecture.
Now the hash decides among all that are under 1.25 times the mean load, or under 20%. A busy lecture takes its server to that bound, and then goes on to the next.

In virtual time, 600 starts of 100 lectures on eight servers made 174 copies before, and 134 now. It was not measured with a real bucket.
Edges with different subsets may still prefer different servers for one lecture.

## BBR's pauses

We read the stream servers' sockets with `ss -ti` about four times a second, during `benchmarks/zones/run.sh distant 0.005 --ramp 10` at 14da61da.
**In 49 of 2,196 samples a busy link's window was at most four packets, with up to 3.7 MB in its queue.** That is how BBR measures the round trip.
All nine links did so between 5.7 and 6.0 s, during the run's only late start. We had suspected TCP's slow start after idleness.

One run each, with 400 viewers on four cores, of which two were busy. **Neither passes.**

| Links between nodes | Refused | Late starts | Frames from the student's own zone |
|---|---|---|---|
| BBR | 0 | One of 532 ms, at 5.5 s | 98.82% |
| [Reno](../experiments/reno-between-nodes/README.md) | 31, in the first 2 s | Two of up to 583 ms, in the first second | 99.71% |

The pauses probably cost the share at home too, as a player who waits asks a second edge, which is in another zone. Reno's refusals suggest that the padding does not leave its window open.
BBR stays, also because Reno slows down on a lossy link. Not tried: beginning with BBR, and using Reno while a link is busy and loses nothing.

With 128-byte frames, and the servers and the store 120 ms away, 400 viewers again had no refusal and no violation.

## Restarting BBR

BBR pauses when its least round trip is 10 s old. Choosing Reno and then BBR again on the open socket restarts that clock, and keeps the window.
So a link between nodes that are at least 20 ms apart does that every 5 s, at a moment when nothing waits in its socket. One that never keeps up still gets its pause.
We did not build a change to Reno on busy links: it needs rules for "busy" and "lossy", and a light link pauses too.

`benchmarks/zones/run.sh distant 0.005 --ramp 10`, old and new in turn on four cores, with the seeds 1, 2 and 3:

| | Refused | Late starts | First frame at p99.9, ms | Frames from the student's own zone, % |
|---|---|---|---|---|
| Before | 0, 15, 0 | 2, 1, 3 | 532, 650, 627 | 99.27, 99.57, 98.84 |
| After | 0 | 0 | 196, 199, 234 | 100 |

That is 400 viewers, and no larger run was made. **The aim of 150 ms is still missed.** The median is about 130 ms in both.

With 1% loss on those 80 ms, and 300 starts, there were 3 refusals before and 4 after (one run each, on busy cores). We did not trace them.
Nor did we measure a distant link that is nearly full, where each restart may overshoot.
