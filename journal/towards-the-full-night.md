# Towards the full night

All runs are of `release-night` with TLS and its three faults, on 32 AMD EPYC cores. Times of roles are processor seconds.

## A hastened night misleads

To get a quick answer, we brought 94,000 viewers in 135 s (`--scale 3 --seed 8601`). That overloaded both versions, in three alternating runs each.

| | Edges | Stream servers | Store | Generator | Rate violations | Late starts |
|---|---|---|---|---|---|---|
| 0.4.0 | 1,559–1,583 | 145–149 | 291–298 | 1,312–1,322 | 303,771–400,142 | 10,143–12,822 |
| 33b7e10e: long messages, and saves gathered at the edge | 1,428–1,440 | 147–149 | 339–346 | 1,206–1,212 | 244,115–323,693 | 6,661–10,577 |

Slices on six cores had promised much more. Probably nearly every stream was too young for long messages, and 700 handshakes a second weighed more than on a real night.

## The first pass

At 7563d5a0, with standbys and shared syncs, a night at a scale of 1 passed for 400 s (seed 8602). A profiler ran for 10 s of it.
Edges took 2,638 s, stream servers 270, the store 581 and the generator 1,983. The kernel had 61% of the edges' time.

Two later changes give some of that back, for the sake of the promises: [huge pages](cheap-players.md) went, and a viewing's [first save](gathered-saves.md#a-viewings-first-save) is no longer gathered.
