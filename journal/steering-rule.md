# A discounted tree where streams are dense, lasting neighbours where they are sparse

All figures are simulated, in streams per playing viewer at 4% steering with no send-ahead. Commit
`3b141d8` has every rival below behind environment switches, in `convoy_policy.cpp`.

## The problem

The first planner was the snapshot tree, replanned every 10 s: 11.64% on `steady-brief` with no
buffer, against a floor of 7.64%. With 20,000 viewers the mean gap is under 2 s, so a stream lives
about 23 s and spends the first five of them unplanned. Replanning every 0.1 s fixes that (9.94%), but
each plan costs time in proportion to the whole lecture, and ties in the tree flip streams back and
forth.

## First round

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

Six quite different rules end within 0.4% of each other, so we took that as the limit for a planner
that cannot see the future. The rest of the way to the floor is foresight: the floor lets every
viewer have steered the right way from its first frame. We chose the cheapest of the six. It has no
parameter in seconds, no timer and no table, and a choice cannot go stale: a stream that heads for
its nearer neighbour never makes that gap larger or the other one smaller.

## Second round

That rule only tied with the tuned trees, and send-ahead then put it up to 1.9% behind. The first
round had measured mostly large lectures, so this one added small ones. Commit `340d5d1` has every
variant behind environment switches, and its parent has the first round's rule.

Figures are streams over tuned S2 on the same seeds, in percent. The buffered columns are
`steady-study` over 1,800–5,400 s, with 48, 16 and 8 seeds. The last is `steady-brief` with 5,000
viewers over 600–2,400 s, with 3 or 6 seeds. Differences under about 0.2 are noise. These seeds chose
the settings; [the manual](../docs/merging.md#against-the-best-rivals) has held-out ones.

| Rule | 300 buffered | 1,000 | 5,000 | No buffer |
|---|---|---|---|---|
| First round's rule | +0.11 | −0.35 | | +0.02 |
| The same, without the 60 s limit on waiting | −0.17 | −0.26 | | +0.02 |
| Lone neighbours count as further, by 3% per second of gap | −0.19 | −0.23 | +0.14 (3 seeds) | +0.08 |
| That, and looking past them to the next two streams | −0.91 | −0.51 | −0.11 | +0.14 |
| **That, by 1.5% per second of mean gap** | −0.88 | −0.96 | +0.10 | +0.06 |
| 13-stream tree, later merges discounted, averaged over near-best trees | −0.36 | 0.00 | +0.25 | −0.09 |
| That, with each lone stream's chance of surviving to its merge | +1.63 (24 seeds) | +3.96 (10 seeds) | | +1.39 |
| That tree blended with one over the shared streams alone | −0.72 | −0.65 | −0.13 | −0.26 |
| The blend, with only the best tree of each | −0.31 | −0.13 | −0.06 | −0.29 |

Neither family wins everywhere, so the planner uses the tree under a mean gap of 10 s and the
neighbour rule above it. With 20,000 buffered viewers (4 seeds) the neighbour rule gave +0.12, the
**single best discounted tree** −0.15 and the averaged blend −0.13, so the blend and the averaging went.
Thresholds of 10 and 20 s were alike,
and 5 s was 0.3 worse there.

- The gain among sparse streams comes from looking *past* a lone neighbour. The first round only made
  it count as further away, which gains nothing.
- The survival tree was the principled idea and the worst result, even on `steady-brief`, where its
  hazard was about right. We suspect that it overvalued pairs of lone streams, which it took to last for ever.
- The first round's tree failed near the lecture's end. This one maximises the saving, which is simply
  zero for a merge after the end, where that one capped a cost. The failure did not come back.
- Deciding again when a stream gains or loses its second viewer changed nothing, so it is not done.
- A window of 17 or 19 streams was no better than 13. Only the middle five follow the tree; three
  was worse.
- We tried S2 and snapshot again at 300 buffered viewers with fixed horizons of 300 to 3,600 s. None beat
  their defaults.

The final tables then showed a fault that tuning on one edge had hidden. An edge that holds a twentieth
of a lecture took its dense bands for a sparse lecture, and 20 edges cost 5.7% more streams than one.
Measuring from the rearmost stream to the frontmost still gave 5.6%. Leaving the holes between bands out
of the mean gap gave 3.1%; the first round's rule, which has no scale, gave 2.2%. That walk made a step of 3.4 ms at
200,000 viewers, so groups of over 1,000 streams skip it.

The result is a narrow win for the steering alone. With [send-ahead](send-ahead.md), S2 is still about
0.5% ahead on steady buffered lectures of 1,000 viewers and more.

## What failed in the first round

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
