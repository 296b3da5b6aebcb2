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
| **From 40 s, and √(viewers / 40)** | 7.882 | 16.5 | 38.12 | 9.1 |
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
| **That, with all fast chases from 8 s batched, and slow ones 1 + √(gap / 8 s) frames** | 10.4 | 38.25 | 2.5% |

The cluster's figure hides who pays. Over 30 seeds of `steady-study` at 100, 300 and 1,000 viewers, the
tuned `s2` needs 38.86, 26.11 and 15.48. We needed 38.83, 26.15 and 15.53 before this change, and
39.19, 26.63 and 15.70 after it, for 7.9 writes where there were 11.0. With send-ahead off it is
39.03, 26.19 and 15.50. We kept the change because the edges' peak is what breaks the rate promise.
