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

The change was first timed without a browser. These are four rounds with the core in Node.js, side by side on four cores. Each has 30 students with a classmate, a start and a seek, and 44 s.

| Servers, rule for renditions | Freezes, ms | kbit/s | Within 500 ms, of 240 |
|---|---|---|---|
| 0.4.0, old | None | 403 to 410 | 125 |
| 0.5.0, old | 161, 162, 164, 178, 184 | 444 to 453 | 124 |
| 0.5.0, new | **484** | 438 to 439 | 126 |

The early freezes are gone. The one that is left began 8 s after an action, and we have not traced it. So **"no worse than 0.4.0" is not shown.**
Two earlier comparisons had no result, as the machine stood still for up to 419 and 120 ms. They had 12 and 7 freezes with the old rule, and 12 and 6 with the new.

## Measured again in Chromium

**"No worse than 0.4.0" does not hold.** A first start is no worse. Seeks on `mobile` and `fibre`, freezes on `weak` and streams on every link are.

We ran e8075461 (old) and aaea2785 (new) in turn on 32 AMD EPYC cores, three rounds each, and repeated or left out none. The design and the rule were fixed beforehand:
a figure is worse if the new median of three rounds lies beyond the worst old round. Such figures are bold. For rare events that rule is easily met by chance.

The browsers had 24 cores: `benchmarks/links/run.sh --players convoy --faults '' --seconds 100 --seek-every 50 --parallel 13`. A round has 26 sittings on `weak` (seeds 101 to 178,
which had shown the regression) and 4 on each other link (101 to 112). Both versions used the new `web/bench`, and ingested their own lecture.
About 12 cores were busy, and no sitting's process stood still for over 45 ms. The host kept the cores waiting for 163 s in all in the second new round, 75 s in the third old one, and otherwise 8 s at most.

### Starts and seeks

| Link | Version | Median start, s | Longest | Median seek, s | Longest | Within 500 ms, of 8 (`weak`: 52) |
|---|---|---|---|---|---|---|
| `fibre` | Old | 0.29, 0.29, 0.25 | 0.33 | 0.36, 0.32, 0.33 | 0.43 | 8, 8, 8 |
| | New | 0.30, 0.26, 0.26 | 0.31 | **0.36, 0.39, 0.38** | 0.42 | 8, 8, 8 |
| `wifi` | Old | 0.37, 0.39, 0.39 | 0.42 | 0.44, 0.43, 0.43 | 0.49 | 8, 8, 8 |
| | New | 0.37, 0.40, 0.39 | 0.44 | 0.43, 0.43, 0.43 | 0.44 | 8, 8, 8 |
| `mobile` | Old | 0.43, 0.43, 0.44 | 0.44 | 0.43, 0.44, 0.43 | 0.47 | 8, 8, 8 |
| | New | 0.43, 0.43, 0.43 | 0.71 | **0.69, 0.44, 0.73** | 1.56 | **6, 8, 5** |
| `weak` | Old | 0.49, 0.45, 0.48 | 0.92 | 0.76, 0.77, 0.48 | 1.08 | 25, 27, 28 |
| | New | 0.49, 0.45, 0.49 | 0.93 | 0.51, 0.77, 0.61 | 1.16 | 28, 25, 27 |

`mobile` has only 12 seeks a version. With the same seeds the old one had 20 of 24 within 500 ms in the first comparison, and 24 here. So the new one's 19 may be chance.

### Freezes

| Link, minutes | Version | Freezes | Frozen, % | kbit/s |
|---|---|---|---|---|
| `fibre`, 20 | Old | 1, 0, 0 | 0.113, 0, 0 | 940, 942, 944 |
| | New | 0, 0, 0 | 0, 0, 0 | 941, 941, 943 |
| `wifi`, 20 | Old | 0, 0, 0 | 0, 0, 0 | 911, 926, 900 |
| | New | 0, 0, 0 | 0, 0, 0 | 900, 924, 901 |
| `mobile`, 20 | Old | 1, 3, 3 | 0.219, 0.568, 0.462 | 834, 765, 760 |
| | New | 1, 3, 1 | 0.228, 0.252, 0.372 | 733, 788, 832 |
| `weak`, 128 | Old | 0, 1, 0 | 0, 0.008, 0 | 459, 465, 457 |
| | New | **2, 2, 0** | **0.027, 0.015, 0** | 488, 487, 485 |

The 17 early freezes on `weak` are gone. The four that are left came in two of 78 sittings (seeds 105 and 140), lasted 246, 435, 165 and 217 ms, and began 10.9 to 13.7 s after an action.
The old version's one lasted 205 ms, 2.1 s after. Two sittings against one prove little, but Node.js showed a late freeze too, and 0.4.0 had no late one there or here. We have not traced them.

### Merging

These ran beside the browsers, each on four other cores, with the C++ player. Both versions got the same trace, `convoy workload steady-brief --scale 0.05 --until 140`, with the round as the seed:
`convoy net LINK -- convoy bench --buffer 0 --edges 2 --frame-bytes 2500 --from 70 --to 140`. Nobody was refused, no generator was overloaded, and every cross-check agreed.

| Link | Streams per playing viewer, %: old | New | More, % | Rate violations: old; new | Late starts: old; new |
|---|---|---|---|---|---|
| `convoy sim` | 53.7, 55.5, 54.3 | **57.3, 60.2, 57.6** | 7, 8, 6 | | |
| `fibre` | 52.1, 55.0, 54.4 | **56.4, 58.1, 58.6** | 8, 6, 8 | None | None |
| `wifi` | 56.1, 58.2, 57.2 | **59.4, 62.0, 60.9** | 6, 6, 6 | 12, 5, 8; **13, 15, 9** | 0, 0, 0; **1, 1, 1** |
| `mobile` | 73.2, 74.1, 73.9 | **76.4, 77.2, 75.7** | 4, 4, 2 | 2,459, 2,464, 2,309; 2,396, 2,471, 2,429 | 4, 2, 1; 2, 0, 0 |
| `weak` | 56.8, 58.8, 58.9 | **61.9, 65.5, 63.3** | 9, 11, 8 | None | None |

The new version took more in all 12 pairs. The simulator has no links and shows the same gap, so the links are not its main cause, and the web player is no part of it.
The likely cause is [long messages](long-messages.md), which are known to cost light video 9 to 11% more streams. Our frames were light, to fit `weak`.
We did not try heavier ones, or `edge.send_ahead_ms = 170`. This is the second minute of 1,000 viewers with no buffer, and says nothing of a settled audience.

The C++ player's median first frame came 1 to 6 ms sooner on every link. Its p99 on `wifi` was **293, 272 and 253 ms**, against 260, 249 and 254.
In Chromium on `fibre`, the viewer shared the classmate's stream for 17, 21 and 20% of the time, against 11, 9 and 10%. On the other links it was 1% at most for both.

The manual's earlier figure for `wifi`, from other runs, was 5 to 12% more streams than `convoy sim`, and 25% once.
