# The slowest starts in a rush

## Problem

When 15,000 viewers arrive in 8 s, over half of them in one ten-minute stretch of a lecture
(`benchmarks/edge/rush.awk`), 0.2.0's median first frame took 6 ms and its p99 took 157 to 163 ms.
That is just over the 150 ms after which a player asks a second edge, so the hedge itself was the
first suspect.

## What the records showed

`benchmarks/edge/slow_starts.awk` sorts the starts that took over 50 ms. Two runs of 0.2.0, with ten
edges on a quiet 32-core AMD EPYC virtual machine:

| | Run 1 | Run 2 |
|---|---|---|
| Slow starts | 2,263 | 738 |
| Of them, in the rush's second and third seconds | 2,225 | 736 |
| Of them, between 150 and 200 ms | 2,189 | 229 |

The audience was five times as large at the end, when next to no start was slow. So the cluster was
not short of anything. And the slow starts were served by many edges, which misled us at first:
the record names the edge that answered, not the one that was asked first.

Reading each edge's processor time four times a second found that one. A second and a quarter into the rush, on
a shared machine with three edges, one edge ran or waited to run for all of its time, while the other two
ran for a tenth of theirs. It ended with exactly its capacity of 2,000 viewers, and with no
slow start to its name.

## The cause

A lecture lives on one edge until the director cuts it into bands, which takes a few seconds. Until
then that edge gets 1,400 newcomers a second. Each has a new stream, steered and sent in single
frames, so the edge's core was full before its count of viewers was. A full loop gives new
connections 1 ms of each turn. They waited in the kernel's queue for a refusal that would have sent
them on at once, and most gave up at the hedge delay. The hedge was the cure, and not the cause.

The same 0.2.0 with a capacity of 876 confirmed it. The first edge then refused at half of its core,
and only one start was slow until the shared machine itself ran short.

## Options

| Option | p99 and p99.9 of the first frame |
|---|---|
| 0.2.0 | 157–163 ms, 161–165 ms (three runs) |
| **An edge [admits by its measured processor time](../docs/admission.md)**, so it refuses while it still can | 12 ms, 23–29 ms (two runs) |
| That, and four edges of four threads in place of ten of one | 14 ms, 17 ms (one run) |
| That, and two edges of eight threads | 11,941 refusals: see [one edge for a machine](edge-threads.md) |

The later builds also have a cheaper path for lone streams, and we did not separate the two.

On a second machine of the same kind, with other seeds, 0.2.0 had no slow starts to speak of (the table below).
Its edges cost 350 to 382 µs for a viewer-second there, against 400 to 470 on the first. That fits the cause: 2,000 new streams
are just about one core's work, so a sixth more speed lets the count run out first.

We did not shorten the hedge delay, as every distant viewer would then open two connections. Nor did we
make the director quicker: a start must not depend on the map.

`SEED=11 benchmarks/edge/run.sh build/convoy rush` on that second machine, with ten edges and no TLS. Nobody was refused in three runs each.

| First frame, ms | Median | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| `21a20f1` | 6 | 13 (12–13) | 28 (22–30) | 70 (47–85) |
| 0.2.0 | 6 | 18 (15–22) | 29 (28–34) | 47 (40–52) |
