# Getting to 90,000 real viewers

Every run that led to [the full-size figures](../docs/scale.md), in order. "Separate" means four-core
virtual machines. The 32-core machine was shared with compilers throughout.

| Run | Where | Result |
|---|---|---|
| 9,000, one frame a write, 3 edges | One 8-core machine | Edges at 96% of a core by 300 s. Thousands of violations. Stopped |
| 9,000, batched, 3 edges | The same | 338 rate violations between 300 and 330 s, when one edge was saturated |
| 9,000 for 1,200 s, 5 edges, three kills | Separate | Recovery within 326 ms. 155 rate violations at 806 s: one edge's viewers heard nothing for most of a second, though no process stalled for over 10 ms |
| 90,000, 32 edges | The 32-core machine | Violations from 18,000 viewers on, and about 20 cores in use at 32,000. Stopped at 35,000 |
| 20,000 `steady-brief`, 21 edges | Separate | 3,157 rate violations, and a first frame p99.9 of 128 ms |
| 20,000 `steady-study`, 21 edges | Separate | 5,226 rate violations |
| 20,000 `steady-study`, no buffer, after the route fix | Separate | None, and a p99.9 of 46 ms |
| 90,000, 32 edges, three kills, 3% steering | Separate | 342 rate violations in one moment |
| The two bad 20,000-viewer runs again, `steady-study` for 480 s, on the final code | Separate | None |
| 4,000 with TLS at an 80 ms round trip, one kill | Separate | None |

## Bottleneck 1: writes

At one frame a write, about 2,200 of release night's viewers saturated an edge. Send-ahead helped
less than we had assumed: a real edge made 13.7 writes for each viewer-second in the first minutes,
not five. We had pictured most viewers on quiet streams at nominal speed. With empty buffers most are
alone on a stream, in a chase of minutes, and half of those run slow, where batching is not free.
Letting long chases batch brought the simulated figure for 300–600 s from 13.6 to 10.4, for 0.3% more
streams. The default capacity came down from 4,000 viewers to 2,500.

## Bottleneck 2: the route

The two bad 20,000-viewer runs had edges at half a core with no late frame. The generators' timers
were on time, but their sockets waited up to 270 ms, on several machines in the same seconds. The one
thing that all viewers get at once is a changed route, and on 21 edges that is kilobytes of JSON.

| Option | Verdict |
|---|---|
| Announce at most every 10 s | Fewer bursts, each as long |
| Give each viewer a random turn | Companions would hold different routes, and choose different successors in a crash |
| **Give each stream a turn, once in 10 s** | Socket waits at p99.9 fell from 34–46 ms to 6–10 ms, and violations to none |

Browsers would not have shared that cost as a generator's players do, but the edge's link had the same
burst. At a million viewers the route itself must shrink.

The turns had a price. A browser test that drains an edge, undrains it and kills the other then failed:
the viewers never moved. By our reading their route was still the one that named the dead edge alone.
The web player now keeps the edges of earlier routes as a last resort.

## Bottleneck 3: the edge's own caution

The independent audit saw a class's stream fall from five frames a message to one after a recovery. A
stream held at nominal, after a recovery, a slip or a handover, stopped batching for 5 s so as to meet
its planner free of debt. That is five times the writes when the edge is busiest, and a late edge slips
more streams, so it could feed itself. Now a held stream batches, and the planner is told what it owes.
The full-size run came before this fix.

## What is left

Twice a machine's network held up one edge's frames for longer than any steering limit leaves room
for. TCP waits at least 200 ms to resend a packet that nothing follows. An edge cannot see that in its
own lateness, so [a limit derived from jitter](steering-limit.md) would not have helped. We have no
design that keeps a 10 s window at the socket through such a loss.

We chose 3% for the full-size run beforehand, because we had fewer machines than we wanted and time for
one run. It costs about a fifth more streams on the new lecture and 3% more on the cluster. In the event,
no edge stalled for over 12 ms, so 4% might have done as well.
