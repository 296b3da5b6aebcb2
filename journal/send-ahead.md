# Which streams may batch their frames

All figures are simulated. Commit `3b141d8` has the rival rules behind environment switches.

## The problem

An edge pays per write. Five frames in one message cost a fifth as much, but four of them arrive
early, and a 10 s window that starts with an early frame looks slow by up to 1.6%. A stream that runs
4% slow has no room for that. In a busy lecture nearly every stream is steered, half of them slow,
and one that is fast now may have to turn at any moment.

## The guarantee

Sending b early is a debt: within 10 s the stream must gain b on the slowest allowed course. The
planner holds the drift at least b / 10 s above that course until it has, and a merged stream takes
on the debts of both. Paying at once, at nominal, would lose the same distance sooner. Paying at the
last moment would sometimes be free, but needs two more rate changes and a deadline for each debt. We
built neither.

A property test follows every viewer across merges and checks each window. It fails if debts are not
inherited, not recorded, or repaid a fifth too fast.

## Options

Writes are per receiving viewer-second. "Six runs" is the geometric mean of streams per playing
viewer over six steady runs (see [the steering rule](steering-rule.md)).

| Who batches | Six runs | Writes | `release-night` | Writes |
|---|---|---|---|---|
| Nobody | 7.835 | 25.0 | 38.09 | 25.0 |
| Nominal streams, and fast ones with viewers × gap ≥ 100 s | 7.844 | 20.7 | 38.10 | 14.0 |
| The same from 30 s | 7.860 | 18.7 | 38.10 | 12.5 |
| The same from 10 s | 7.868 | 16.8 | 38.11 | 11.8 |
| From 30 s, and slow streams with about √(viewers / 33) frames a write | 7.883 | 15.5 | 38.19 | 8.1 |
| **From 40 s, and √(viewers / 40)**, the first choice | 7.882 | 16.5 | 38.12 | 9.1 |
| From 30 s, and about √(viewers / 10), more where the two gaps are alike | 7.977 | 13.0 | 38.18 | 7.8 |

Slow streams batch more where the gap is long: the factor is 1 + gap / 5 s in the fifth row and
1 + gap / 10 s in the chosen one. It cuts release night's writes to 36% for 0.1% more streams, and
costs 0.6% on the steady runs.

## What failed

- **Every fast stream batches.** It looked free, and cost 2.8% in streams (with another steering
  rule: 7.895 to 8.116). Most fast streams are lone newcomers that merge within seconds and hand their
  debt to a crowd, which then turns slow.
- **Stopping the batches just before a planned merge.** That won back two thirds of the loss, but
  added nothing once lone short chases no longer batched (7.864 against 7.860), so it went.
- **Crowds holding still at nominal**, where batching is free, cost 13% or more in streams.

The rule uses only a stream's heading, viewers and gap, so it applies under every policy.

## Long chases

On real machines the edges' cost peaked in release night's first ten minutes, which the averages
above leave out. Most writes then went to lone streams in long chases. We tried more batching there,
and gentler drift, which would also leave more margin for stalls. These runs used switches that were
not committed; each row changes one condition in `batching.cpp` or the heading's drift.

| Change | Writes, 300–600 s | Streams, 900–3,300 s | Screen time off nominal |
|---|---|---|---|
| None | 13.6 | 38.12 | 3.7% |
| Slow streams send 2 frames from a gap of 3 s | 11.0 | 38.25 | 3.7% |
| 2, 3 and 5 frames from 3, 10 and 40 s; fast ones from viewers × gap of 10 s | 8.1 | 38.38 | 3.4% |
| Drift of 3% beyond 10 s | 13.6 | 38.66 | 3.7% |
| Drift of 3% beyond 30 s | 13.6 | 38.33 | 3.7% |
| No leader runs slow beyond 30 s | 13.6 | 38.36 | 1.9% |
| No leader runs slow beyond 60 s | 13.6 | 38.15 | 2.6% |
| **That, with all fast chases from 8 s batched, and slow ones 1 + √(gap / 8 s) frames**, the second choice | 10.4 | 38.25 | 2.5% |

The cluster's figure hides who pays. Over 30 seeds of `steady-study` at 100, 300 and 1,000 viewers, the
tuned `s2` needs 38.86, 26.11 and 15.48. We needed 38.83, 26.15 and 15.53 before this change, and
39.19, 26.63 and 15.70 after it, for 7.9 writes where there were 11.0. With send-ahead off it is
39.03, 26.19 and 15.50. We kept the change at first, because the edges' peak is what breaks the rate promise.

## Streams first, within a budget of writes

We then set a budget: at most 10% more writes on `release-night`, and the fewest streams within it.
The steering rule of [the second round](steering-rule.md#second-round) is in every row but the first.
Figures are streams over tuned S2 with no send-ahead, in percent, on the tuning seeds: one of
`release-night`, and 4, 96, 48 and 16 of buffered `steady-study`. Commit `340d5d1` has the switches. Slow
streams send √(viewers / *v*) × (1 + gap / *g*) frames.

| Rule | Night's writes | Night | 20,000 viewers | 100 | 300 | 1,000 |
|---|---|---|---|---|---|---|
| The second choice above | 7.5 | +0.36 | +1.07 | +0.74 | +1.85 | +1.43 |
| *v* 33, *g* 10 s, lone streams' gaps counted longer, waiting up to 150 s | 8.6 | −0.03 | +0.57 | +0.14 | −0.45 | −0.08 |
| *v* 67, fast chases from 2 s batched until just before the merge, 100 s | 9.0 | −0.09 | +0.26 | −0.31 | −0.89 | −0.19 |
| *v* 33, *g* 14 s, no rule for lone streams, from 4 s, 60 s | 8.6 | −0.03 | +0.38 | −0.15 | −0.51 | −0.17 |
| **_v_ 29 (built as 30), _g_ 10 s, from 5 s, 80 s** | 8.2 | −0.03 | +0.72 | −0.19 | −0.38 | +0.13 |

No rule reached S2 with 20,000 buffered viewers. With no slow stream batching at all, the figure was
+0.15 at 15.9 writes, where the chosen rule has 9.5. Nearly every stream there is a steered crowd, so every saved write is paid for in
speed. `--lead 0` gives −0.15, at 25 writes.

We had blamed the limit on waiting for most of the small lectures' loss. But lifting
it gained only 0.1 to 0.3 of the 1.9 at 300 viewers, and the floor of 1 + √(gap / 8 s) frames on slow streams was
the larger cause. That floor went. Stopping a chase's batches before the merge, dropped earlier,
came back: it lets shorter chases batch.

Choosing the batch from the tree's own measure of urgency did not help. With the tree steering every lecture, it needed 8.4 to
9.8 writes on a fifth of release night. The two steering rules with the gap needed 8.0, for no more streams.

## Fewer writes on a full-size night

On virtual machines the tunnels cost more than the edges, and their queues make the slow starts. Edges sent two frames a message on average there.
Most single frames went to small streams that wait, slowly, for a chaser who is many seconds behind.

Streams per playing viewer and writes, simulated on seed 3. The night is taken from 300 to 1,200 s on 44 edges, and the steady runs over 900 or 1,200 s.

| *v*, *g*, and the gap from which a chase sends full batches | Night: cluster | New lecture | Writes | `brief`, no buffer | Writes | `study` | Writes |
|---|---|---|---|---|---|---|---|
| 30, 10 s, 20 s, as before | 48.99% | 4.86% | 11.3 | 10.97% | 18.8 | 3.98% | 12.7 |
| **30, 2 s, 8 s** | 49.31% | 4.88% | 8.1 | 11.02% | 16.6 | 4.03% | 10.0 |
| 8, 4 s, 8 s | 49.36% | 4.90% | 7.6 | 11.10% | 13.2 | 4.08% | 9.3 |
| 30, 10 s, 20 s, and every slow stream sends 1.4 frames more | 49.28% | 4.97% | 8.4 | | | | |
| 30, 4 s, 2 s, and 2.4 frames more | 50.08% | 5.13% | 6.2 | | | | |

We took the second row, which costs the fewest streams for most of the gain. It leaves crowded lectures alone, where promise 5 has little room.

The full tables then showed a price that these runs had hidden. Buffered lectures of 300 to 1,000 viewers need 5 to 6% more streams than `s2`, where they had needed about 1%
more. Their gaps are long, and their viewers stay long enough to close them. Over a settled release night the cluster needs 1.0% more streams and the new lecture 1.4%, for 24% fewer writes.
We kept it, because a run with saturated tunnels does not count at all. On a real network the first row may be the better one.
