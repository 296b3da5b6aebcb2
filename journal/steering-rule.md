# Steer at the neighbour you will reach first

All figures are simulated, in streams per playing viewer at 4% steering with no send-ahead. Commit
`3b141d8` has every rival below behind environment switches, in `convoy_policy.cpp`.

## The problem

The first planner was the snapshot tree, replanned every 10 s: 11.64% on `steady-brief` with no
buffer, against a floor of 7.64%. With 20,000 viewers the mean gap is under 2 s, so a stream lives
about 23 s and spends the first five of them unplanned. Replanning every 0.1 s fixes that (9.94%), but
each plan costs time in proportion to the whole lecture, and ties in the tree flip streams back and
forth.

## Options

`steady-brief` with no buffer, seeds 11 and 12. The last figure is the geometric mean over six runs:
those two, `steady-study` with no buffer at half size, and three of `steady-study` with the buffer.
Two seeds of one setting differ by about 0.3%.

| Rule | `steady-brief` | Six runs | Rate changes per stream-minute |
|---|---|---|---|
| Snapshot every 0.1 s, tuned horizon | 9.94, 9.97 | 7.843 | 4.2 |
| S2 every 0.1 s | 9.95, 9.97 | 7.831 | 3.6 |
| Nearest neighbour, on events | 10.09, 10.11 | 7.912 | 1.9 |
| The same, with a fitted curve for the neighbour's other gap | 9.97, 10.00 | 7.846 | 2.0 |
| Exact tree over 13 streams round each stream, on events | 9.93, 9.95 | 7.818 | 2.4 |
| Tree over 9 streams, later merges discounted, averaged over near-best trees | 9.94, 9.96 | 7.831 | 2.2 |
| **Nearest neighbour, adding half the span of its closer company, 4 gaps each way** | 9.96, 9.99 | 7.835 | 2.0 |

Six quite different rules end within 0.4% of each other, so we take that as the limit for a planner
that cannot see the future. The rest of the way to the floor is foresight: the floor lets every
viewer have steered the right way from its first frame. We chose the cheapest of the six. It has no
parameter in seconds, no timer and no table, and a choice cannot go stale: a stream that heads for
its nearer neighbour never makes that gap larger or the other one smaller.

## What failed

- **Crowded streams holding still.** A stream of 10 or more waits for any smaller neighbour. Time off
  nominal fell from 99.7% to 19% with no buffer, but streams rose from 10.08% to 11.96%. With the
  buffer they rose by 22%, or by 13% with a threshold of 50. Gaps close at half the speed. The buffer
  solves the hearing problem instead: its screen plays at nominal, and is off nominal about 2% of the
  time.
- **Stickiness.** Turning only for a 20% better gap cut rate changes by 15% and cost 0.5% in streams;
  50% cut them by a third and cost 3%. Streams come first.
- **Avoiding lone neighbours**, who may seek away before the meeting: no gain beyond noise.
- **A bias towards running fast**, which fills buffers: at most 0.2%.
- **Ignoring far neighbours.** Not chasing beyond 50 s cost 0.8% of `release-night`. Long chases do
  pay, because buffered viewers stay on their streams for many minutes.
- **The discounted tree near the lecture's end.** Our way of capping its cost there made it 3.6%
  worse on `release-night`. We did not find out why, as the simple rule had already matched it.

## Wrong guesses

We expected nearest-neighbour to thrash. It changes rate half as often as the tree, once it is
recomputed on events and not on a timer. We also expected that allowing for future arrivals would
beat the exact tree by some percent. It gained 0.2%.

## The published policies

Odd-even, simple and greedy were stated for arrivals at a film's start. We let their window travel
with the stream, merge any two streams that touch, and scale the window by the mean gap so that one
setting suits every audience. We worked from summaries of the papers, not their text. Horizons tried,
in units of the time to close a mean gap (`steady-brief`, no buffer, one or two seeds):

| Policy | Horizon: streams | Chosen |
|---|---|---|
| odd-even | 1: 40.9, 2: 29.8, 4: 28.4, 16: 28.2 | 16 |
| simple | 1: 35.7, 2: 17.4, 3: 14.9, 4: 14.9, 16: 23.2 | 3 |
| greedy | 1: 14.4, 1.5: 13.4, 2: 13.6, 4: 14.0 | 1.5 |
| snapshot, every 1 s | 1: 10.78, 1.5: 10.14, 2: 10.12, 6: 10.15 | 1.75, every 0.1 s |
| s2, every 1 s | 0.5: 10.14, 1.5: 10.12, 6: 10.15 | 1.75, every 0.1 s |

The exact tree uses Knuth's monotone splits only among runs of streams that can meet in time, and
then partitions. Tests hold it to the cubic recurrence, and to a brute force that drives the streams
through every order of merges.
