# The web player beside hls.js

[The player's page](../docs/player.md#on-real-links) has the table and its method. This is how it came about.

## Making the comparison fair

Both players get the very same encoded pictures, the same emulated link and TLS, and a page that has already connected. That last point
matters: 0.2.0's comparison had hls.js start in 1.3 to 2.0 s on `mobile`, and here it takes 0.84 s. Short sittings give 15 starts a row, and they make
each player learn its link 15 times.

A shared machine is no use for this. In the first run, on three busy cores, all four links froze for about 1% of the time, `fibre` included, and by similar
amounts. The benchmark now reports how long the machine itself stood still. In the published run that was 87 ms at most.

## The way there, on `mobile`

These runs used the core in Node.js, with no browser.

| Rule for renditions | Minutes | A seek every | Frozen | kbit/s |
|---|---|---|---|---|
| Step up with 400 ms to spare | 10 | 40 s | 0.46% | 747 |
| Wait longer on a lossy link | 22 | 40 s | 0.25% | 695 |
| And retreat only when half of the cushion has gone | 40 | 60 s | 0.11% | 855 |
| The same | 37 | 8 s | 0.64% | 412 |

The last row is the weak side of the design. Each far seek begins again with no cushion and a small rendition, and takes 10 to 15 s to regain both.

## What was missed

- **The median start on `mobile` is 51% of hls.js's, and the goal was half.** Nearly every start takes 0.43 s, because the player spends what is left of 420 ms on
  its cushion. A shorter wait should meet the goal, at some cost in freezes. We did not measure that.
- **A frozen edge freezes the picture for up to 0.7 s on `wifi`.** It is noticed after 700 ms, and a link that has had no outage yet has a smaller cushion than that.
  Curing it would take a cushion of a second for everybody.
- **Seeks on good links are slower than hls.js's**, for the same reason as the first point, and because a seek waits 120 ms even on fibre.

## Other checks

In 0.2.0 a lecture of 814 kbit/s never started at 21.9 s over 2 Mbit/s. One of 0.9 Mbit/s that 0.2.0 ingested now starts there in 1.3 s, over one connection (one run).

The fallback sound decoder did not work when it was first added. Its WebAssembly has zero bytes, and the program's built-in files ended at the first. The browser test
reported that as sound that was 243 ms early, which we first put down to a busy machine. The same figure in a second run gave it away.

## 0.5.0 beside 0.4.0

The student's features were to leave starts, freezes and merging no worse. We ran 5199353c and e8075461 in turn on 32 idle cores, three rounds each:
`benchmarks/links/run.sh --players convoy --faults '' --sittings 4 --seconds 100 --seek-every 50`, with the seeds 101 to 112. A classmate starts 2.4 s away at each start and seek.

| Link | Within 500 ms, of 24: old, new | Frozen, % in each round: old | New | On a shared stream, %: old | New |
|---|---|---|---|---|---|
| `fibre` | 24, 24 | 0 | 0 | 7, 9, 14 | 19, 23, 21 |
| `wifi` | 24, 24 | 0 | 0 | 0, 0, 1 | 0, 0, 1 |
| `mobile` | 20, 21 | 0.33, 0.24, 0.30 | 0.07, 0.46, 0.32 | 0 | 0 |
| `weak` | 10, 11 | 0 | **0.07, 0.21**, 0 | 0 | 0 |

The median seek on `fibre` took 0.36 to 0.41 s, where it took 0.31 to 0.35. 50 s is too short to compare merging on the slower links.
**On `weak` the new player froze for 1.1 s in 20 minutes, and the old one not at all.** It also showed more: 491 to 503 kbit/s, against 448 to 474.

## The freezes on `weak`

**They were a regression.** We ran e8075461 and 295779f7 in turn on 32 cores, three rounds of 26 sittings each, with `--profiles weak` and the seeds 101 to 178.

| Chromium, 128 minutes each | Freezes in each round | kbit/s | Within 500 ms, of 156 |
|---|---|---|---|
| e8075461 | 0, 1, 1 | 457 to 463 | 78 |
| 295779f7 | 4, 8, 5 | 483 to 493 | 82 |

Each lasted 152 to 253 ms, and began 1.7 to 2.9 s after an action. We first blamed messages of nine frames. A trace of one freeze showed the opposite.
A stream that waits for a classmate now goes one frame a message, where it went five. Those five had made a slow link look jittery, so the player kept a cushion for a lost packet before it stepped up.
Without them it stepped up at the first key frame. That sent 39 kB at once into a queue of 31, and no frame came for 590 ms.

So the share of the link that a rendition takes now counts as a risk of loss, as jitter does. On a model link whose queue holds a key frame but not a step, 8 of 10 starts froze before, and none does now.
With a queue of 250 ms, which none of the model's larger key frames fits, it was 9 and is 1. The test uses the first.

**The change was not timed in Chromium.** These are four rounds with the core in Node.js, side by side on four cores. Each has 30 students with a classmate, a start and a seek, and 44 s.

| Servers, rule for renditions | Freezes, ms | kbit/s | Within 500 ms, of 240 |
|---|---|---|---|
| 0.4.0, old | None | 403 to 410 | 125 |
| 0.5.0, old | 161, 162, 164, 178, 184 | 444 to 453 | 124 |
| 0.5.0, new | **484** | 438 to 439 | 126 |

The early freezes are gone. The one that is left began 8 s after an action, and we have not traced it. So **"no worse than 0.4.0" is not shown.**
Two earlier comparisons had no result, as the machine stood still for up to 419 and 120 ms. They had 12 and 7 freezes with the old rule, and 12 and 6 with the new.
