# Full writes between nodes

**Stream servers take 11 to 19% less time. That is 5 to 8% of the whole side by side, and within the noise of runs in turn. The aim of 0.4 of nginx is missed.**

Figures are microseconds of processor time for a viewer-second, from `benchmarks/video/run.py` with 3,000 viewers.

## The problem

One round of three [missed 0.6 of nginx](a-cheaper-night.md#three-rounds-against-nginx). In a profile, `sendto` was 30 of the stream servers' 90, and 8 of that lay between TCP's queue and its transmission, where BBR sets its timers.
`ss` showed why. Each delivery was one write of somewhat over 64 KiB, so it left as a full packet and a remnant, and the mean packet held 49 KB.

## The design

While a server composes a shipment, its link writes 128,000 bytes at a time, and the rest at the end. That fills two of the kernel's large packets at any usual MTU.
Nothing waits beyond the shipment, and the messages are the same. A network card, and a link without TLS, were not timed.

## Each option alone

Six runs went side by side, on five cores each of a slower EPYC, and one of them had no switch (`experiments/video_switches`).

| Switch | First round | Last round | |
|---|---|---|---|
| Writes of one whole packet | 391 to 370 | | |
| **Of two** | 372 to 345 | 440 to 413 | **Adopted** |
| Nine frames in a viewer's message | 391 to 381 | | Too little for bursts of 67 KB on viewers' links |
| Six | 372 to 374 | 440 to 440 | |
| Reno between nodes | 372 to 368 | 440 to 434 | |
| No advice to the page cache | 372 to 368 | 440 to 440 | A cold library needs it |
| Runs of 16 frames | 391 to 393 | | |
| Fetching each page's first line early | 391 to 394 | | In a probe it took a cold copy and its cipher from 38 to 33 |
| An edge's turns of 8 ms | 391 to 396 | | |
| One packet, nine frames, runs of 16 and early fetches | 372 to 342 | 440 to 404 | |

Of three rounds, only the first kept every promise. In the others the processors waited 360 to 1,025 s for their host.
The runs that are left out took 529 to 1,013, and had 7,004 to 46,065 violations each, with or without a switch. Those shown from the last round had up to 60, and up to 42 refusals.

**We guessed wrongly twice.** Reno shows that BBR's timers are a small part of the gain. And wake-ups between an edge's threads are not its gap to the roofline: with one thread it took 173, against 182.

## Before and after

These are the change and its parent, on six cores each of slower machines, with no refusal or violation.

| | Stream servers | Edge | Both |
|---|---|---|---|
| In turn: before | 116, 123, 117 | 211, 234, 217 | 327, 357, 334 |
| After | 103, 104, 101 | **236, 237, 227** | **339**, 341, 328 |
| Side by side: before | 126, 137, 124 | 250, 277, 241 | 376, 414, 365 |
| After | 104, 118, 101 | 245, 275, 234 | 349, 393, 335 |

We ran the second set because the edge had risen in the first. It did not rise again. First frames at p99.9 went from 73–85 ms to 68–79 in turn, and from 87–97 to **93–121** side by side.

## Three rounds against nginx

These ran in turn on six cores at `fdc39342`, with no refusal or violation. Other work kept the machine busy.

| Seed | Edge | Stream servers | Convoy | nginx with a cache | Ratio | nginx alone |
|---|---|---|---|---|---|---|
| 1 | 182 | 82 | 264 | 552 | 0.478 | 205 |
| 2 | 196 | 83 | 279 | 549 | 0.508 | 210 |
| 3 | 189 | 81 | 270 | 538 | 0.502 | 207 |

**The ratio fell because nginx was dearer than in the earlier rounds.** Convoy was too, by less. Against nginx's cheapest round, 434, these would miss 0.6.
The unchanged code took 262 and 274 on this machine in the hour before, so no gain is shown on it.

## 10,000 viewers on four cores

| | Edge | Stream servers | First frame at p99.9, ms | Refusals | Violations |
|---|---|---|---|---|---|
| `295779f7`, on the faster machine | 180 | 78 | 270 | 0 | 0 |
| `fdc39342`, on a slower one, beside two other runs | 230, 259, 238 | 102, 112, 102 | 92, 93, 97 | **663, 2,301, 2,481** | 0 |

All refusals were `edge_full`, and everybody played in the measured span. That edge took 58 to 65% of its cores. We neither traced the refusals nor ran the older build there.

## Again on an idle machine

These ran in turn at `d3e48222`, with no other work on the machine.

| Seed | Edge | Stream servers | Convoy | nginx with a cache | Ratio | Refusals, violations |
|---|---|---|---|---|---|---|
| 1 | 150 | 65 | 215 | 440 | 0.489 | 0, 0 |
| 2 | 156 | 67 | 223 | 430 | 0.519 | 0, 0 |
| 3 | 155 | 69 | 224 | 481 | 0.466 | 0, 0 |

10,000 viewers on four cores took 251 and 213 in two runs, with no refusal or violation. Our own time limit cut a third off just before its report.

## A lead

The benchmark writes its recordings frame by frame, which probably leaves small folios in the page cache. On a copy made by `cp`, the unchanged servers took 73 against 86, in one pair.
The benchmark stays as it is. Reading ahead in a way that makes large folios might gain as much for a real library.
