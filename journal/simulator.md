# A simulator without frames

## The problem

Tuning needs hundreds of runs of traces that last an hour and a half. Release night has six billion
frames, so running the real edge and player in virtual time would take hours for each.

## The choice

`convoy sim` keeps the three things that decide the number of streams, and shares their code with the
cluster: the merge group, the time-shift rules and the director's placement. Everything else is a
position that moves linearly between events. A viewer is brought up to date when it acts or its
stream changes rate. Its alarm is set for the earliest moment at which its buffer could fill or the
lecture end under any steering, so no rate change has to reset it. Release night takes 7 s on a quiet
core and 25 s on a busy one. We did not build the version with frames: the seeded cluster simulation
is that, for small audiences.

The price is a second, small model of how an edge seats waiters and hands streams over, which could
drift from the real one. So we compared them.

| Trace and span | `convoy bench` | `convoy sim` | Note |
|---|---|---|---|
| `steady-brief`, 2,000 viewers, no buffer, 80–160 s | 34.55% | 34.66% | |
| `steady-study`, 2,000 viewers, 80–160 s | 29.46% | 29.55% | |
| `rough` at a tenth, 80–160 s | 80.99% | 80.70% | |
| `steady-study`, 5,000 viewers, 3 edges, 90–150 s | 17.39% | 17.23% | 337 rate violations |
| `steady-study`, 2,000 viewers, 500–900 s | 14.29% | 14.54% | 76,253 rate and 24 start violations, 3 refusals |
| `release-night` at 0.02, 500–900 s, cluster | 76.4% | 75.6% | 9,543 rate and 11 start violations, 5 refusals |
| The same, new lecture | 28.7% | 28.0% | |

The last four ran while the 32-core machine had a load of about 70, the last three on the same cores
as builds. They confirm stream counts and nothing else. In the first three, the worst rate at any
socket was 4.35% from nominal, so send-ahead does stay out of the margin.

## Bands cost less than we guessed

We expected band boundaries and handovers to use up much of the 5% that ten edges may cost. They cost
0.1% with no buffer and 1.4% with it, where there are fewer streams and waiters at a boundary miss the
stream behind it. A stream near a boundary steers towards its only neighbour, which is inwards, so
few are handed over: 0.1 to 0.3 a second for 20,000 viewers.

## A million viewers, with the batches of 0.3.0

`convoy sim --workload release-night --scale 11.2 --from 900 --to 3300` has 1,008,000 viewers, 224,000
of them on the new lecture, with each lecture in one merge group. That lecture needs 0.98% (117%) and
the cluster 21.8% (109%).

## Three seeds were too few for small audiences

The manual gave 54.0% for 30 viewers of `study`. An independent tester (a model) got 58.8% from sixty seeds. Both figures repeat: single seeds range from 45% to 70%, and the first three happen to be low. 200 give 58.3% ± 0.3. The table's other means moved by 0.7 points at most. The script now gives a size more seeds the smaller it is, and prints the standard errors.

## 300,000 viewers on 120 edges

`convoy sim --trace national.csv --from 300 --edges 120` (seed 41) took 166 s. Each figure here is one run under `perf`, on a reserved core of a busy machine.
A third of the time was `follow_map` and a seventh `Router::resolve`. Twice a second they asked the map about each of 100,000 streams, in an order that missed the cache every time. About 14 of those moved.

| Change | Seconds |
|---|---|
| The router keeps its answers in a hash map, which came with zones | 151 |
| Only a stream that is new, astray, on a crowded edge or in a herd's lecture is asked about. Streams lie in large blocks. A load report tallies only groups that may be large enough | 96 |

The last step left the report the same to the digit. Its three parts were not timed apart. The profile is now flat: the planner's lookups lead with 8%, and are cache misses too.
We did not run lectures on several threads. They meet at the edges' doors, whose queues decide where a request goes, so the result would depend on the threads.

## Sizing

`--size` keeps running sums of slots, bytes and processor time, and reports their peaks. It uses the list prices of `roles/room/work.cpp`, and no figures of its own.
Those are about twice what stored video measures over loopback. So an edge of four cores at four fifths holds about 10,000 viewers, which is the most that has passed.
For release night it gives 9 edges and 181 stream servers, where the manual's rules of thumb gave 9 and 180. It assumes equal zones, and leaves out steering's extra writes, which an edge pays from what is left.

## Small classes are split

`classes` needs 52% as many streams as viewers on one edge or four, and 61% on eleven, at a tenth of its size. At full size on 60 edges it needs 74%.
The map spreads a quiet lecture's first seconds over two thirds of the edges, in case a herd comes. So a class of thirty lands on many edges, and only those who find company there are moved home.
No promise covers so small an audience. Spreading only round a known release time would mend it, but would leave an unannounced herd on one edge.

With real players and TLS, a tenth of `classes` (seed 42) had no refusal or violation on 32 cores at e70ff5a1. On eight cores at b746bac2 it had 8,325 violations and 56 refusals.
