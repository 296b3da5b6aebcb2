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

## Beside 0.4.0

`SEED=8611 UNTIL=420 FAULTS=350`, in three alternating runs each, on a machine that ran nothing else.

| | 0.4.0 | d20a7ec9 |
|---|---|---|
| Rate violations | 629,434, 315,924, 595,880 | **638, 763**, 0 |
| Late starts | 2,399, 641, 2,209 | 0 |
| Resume violations | 1,050, 200, 794 | 0 |
| Refused | 34, 4, 27 | 0 |
| First frame at p99.9, ms | 934, 713, 971 | 28, 33, 25 |
| Slowest recovery, ms | 5,033, 4,106, 5,437 | 1,286, 1,324, 1,279 |
| Edges | 4,140, 4,319, 4,240 | 2,891, 2,974, 2,893 |
| Stream servers | 369, 365, 370 | 337, 338, 339 |
| Store | 684, 716, 700 | 612, 608, 613 |
| Generator | 3,542, 3,729, 3,643 | 2,387, 2,452, 2,391 |
| Waiting for the host, s | 1,180, 439, 983 | 235, 641, 140 |

In both failures the first bad windows end at 421.3 s, just after the trace does. So the way in which a run ends may be the cause, but we did not trace it.
0.4.0 was overloaded before any fault, which flatters the ratios.

Two later changes give some of the gain back, for the sake of the promises: [huge pages](cheap-players.md) went, and a viewing's [first save](gathered-saves.md#a-viewings-first-save) is no longer gathered.

## The first whole night

At 1342eb65, with seed 9101 and 88,645 viewers, **it failed with 3,191 rate violations**. A profiler ran for 10 s of it.
All came after the trace had ended, from [the way in which the generator stopped](the-end-of-a-run.md). Nobody was refused.
First frames took 26 ms at p99.9, and recovery up to 1,274 ms. At most 20.7 cores were busy, and the host took up to 13% of 10 s.

## With fewer messages and one shard

`UNTIL=420 FAULTS=350`, with the seeds 9201 to 9203, in turn. 0.4.0's times are from its mean cores, so they are good to about 20 s.
It has three shards of three replicas, and b8bb1d96 one of five.

| | 0.4.0 | b8bb1d96 |
|---|---|---|
| Rate violations | 57,597, 93,077, 1,809 | 0, 0, **1,998,433** |
| Late starts | 45, 198, 8 | 0, 0, **27,476** |
| Resume violations | 0 | 0, 0, **872** |
| Refused | 0, 2, 0 | 0, 0, **1,123** |
| First frame at p99.9, ms | 389, 537, 222 | 20, 19, 2,523 |
| Slowest recovery, ms | 2,805, 2,738, 2,650 | 1,296, 1,269, 5,896 |
| Edges | 4,280, 4,240, 3,950 | 2,489, 2,531, 3,693 |
| Stream servers | 380, 340, 340 | 326, 332, 381 |
| Store | 710 | 450, 461, 405 |
| Generator | 3,820, 3,780, 3,700 | 2,048, 2,071, 2,671 |
| Waiting for the host, s | 271, 18, 2 | 9, 4, **2,826** |

In the first two pairs the cluster took 61 and 63% of 0.4.0's time, and the generator 54 and 55%.
In the third, the host took a fifth of the machine throughout, and up to 38% of 10 s. The night has too little room for that.
We did not keep its examples of resume violations. Recoveries of over 3 s would account for them.

Our estimate for the store, from synthetic saves, had been 280 s.

## The second whole night

At 98f01527, with seed 9102 and 88,598 viewers, **it passed**. The host took up to 13% of 10 s, as in the first.

| Processor seconds | Edges | Stream servers | Store | Generator |
|---|---|---|---|---|
| The first | 7,129 | 617 | 1,897 | 5,088 |
| The second | 5,944 | 306 | 800 | 4,113 |

Handovers rose from 892 to 2,178, for a reason that we have not traced.

## With resting servers and the pacer

`UNTIL=420 FAULTS=350`, with the seeds 9211 to 9213, in turn. The host was busy, and unevenly so. 0.4.0's first run collapsed, and delivered about half of the frames.

| | 0.4.0 | 4f453289 |
|---|---|---|
| Rate violations | 2,327,380, 41,106, 634,097 | 0 |
| Other violations | 590,812, 38, 5,295 | 0 |
| Refused | 65,164, 0, 243 | 0 |
| First frame at p99.9, ms | 42,992, 367, 2,195 | 26, **73**, 25 |
| Slowest recovery, ms | 68,267, 2,977, 5,609 | 1,280, 1,351, 1,353 |
| Edges | 4,220, 4,175, 4,133 | 2,570, 2,662, 2,430 |
| Stream servers | 397, 350, 368 | 192, 196, 183 |
| Store | 538, 712, 676 | 474, 470, 452 |
| The whole cluster | 5,175, 5,253, 5,194 | 3,251, 3,344, 3,079 |
| Generator | 3,699, 3,747, 3,595 | 2,106, 2,210, 2,021 |
| Waiting for the host, s | 4,109, 13, 947 | 450, 525, 167 |

The second passed although the host took up to 23% of 10 s. Edges are now four fifths of the cluster's time.

## Three whole nights in a row

At f8ce9f7a, with the seeds 9301 to 9303, which were fixed beforehand. All three passed. Only editors ran beside them.

| Seed | 9301 | 9302 | 9303 |
|---|---|---|---|
| First frame, ms: median, p99.9, maximum | 6, 20, 165 | 6, 20, 184 | 6, 20, 167 |
| Victims, who all went on within 1.28 s | 7,063 | 7,296 | 7,138 |
| Streams per playing viewer in the rush: cluster, new lecture | 53.9%, 6.0% | 53.9%, 6.1% | 54.0%, 6.1% |
| Busy cores: mean, and in the busiest 10 s | 12.6, 16.9 | 13.0, 17.3 | 13.0, 17.7 |
| Mean cores: edges, store, stream servers, players | 6.9, 0.9, 0.4, 4.8 | 7.3, 1.0, 0.4, 5.0 | 7.3, 1.0, 0.4, 5.0 |
| The most that the host took of any 10 s | 17% | 5% | 12% |

| Processor seconds | Edges | Stream servers | Store | Generator | Handovers |
|---|---|---|---|---|---|
| 9301 | 5,944 | 304 | 796 | 4,102 | 2,651 |
| 9302 | 6,252 | 320 | 838 | 4,308 | 3,017 |
| 9303 | 6,256 | 322 | 841 | 4,316 | 3,171 |

## With zones and longer turns

`UNTIL=420 FAULTS=350`, with the seeds 9321 to 9323, in turn, on 32 idle cores.

| | 0.4.0 (e8075461) | 9d202ced |
|---|---|---|
| Rate violations | 53,212, 146,803, 70,771 | 0, 0, 0 |
| Late starts | 184, 323, 152 | 0, 0, 0 |
| Resume violations | 0, 0, 13 | 0, 0, 0 |
| Order and fraction violations | 0 | 0 |
| Refused | 1, 4, 0 | 0, 0, 0 |
| First frame at the median, ms | 13, 13, 13 | 10, 10, 10 |
| At p99.9 | 532, 590, 498 | 24, 23, 23 |
| The slowest | 1,914, 1,677, 1,722 | 187, 181, 174 |
| Slowest recovery, ms | 2,993, 2,932, 3,621 | 1,272, 1,288, 1,272 |
| Streams per playing viewer, 300-420 s | 67.3%, 68.0%, 68.0% | 66.6%, 66.9%, 67.2% |
| Handovers | 2,951, 2,704, 2,266 | 2,626, 3,189, 3,058 |
| Edges, processor seconds | 4,190, 4,328, 4,236 | 2,305, 2,234, 2,162 |
| Stream servers | 348, 358, 356 | 191, 184, 177 |
| Store | 715, 727, 725 | 288, 280, 271 |
| The whole cluster | 5,269, 5,429, 5,333 | 2,799, 2,712, 2,624: **53.1, 50.0, 49.2%** |
| Generator | 3,756, 3,765, 3,762 | 2,005, 1,954, 1,899: **53.4, 51.9, 50.5%** |
| Waiting for the host, s | 6, 13, 5 | 49, 4, 3 |

## A whole night after zones

One night at 14da61da, with seed 9404, **failed**: 87,438 rate and 404 start violations, and one refusal. It had none of order or resume, and its 7,214 victims went on within 1.27 s.
First frames took 606 ms at p99.9. The mean was 13.3 busy cores, as in the nights that passed, but the busiest 10 s had 28.2, against 17. The host took up to 29% of 10 s.
The first rate violations' windows end at 744 s. We did not check that the stolen time fell then.
This is the only whole night since zones were added, so a regression is not ruled out. We did not run it again.

## A whole night on the last code

One night at d3e48222, with seed 9405, **failed** too: 261,871 rate violations, 1,428 late starts, 19 late or missing saves, and 28 refusals. No frame of 1.2 billion was wrong.
All of it came between 352 and 420 s, long before the first fault. The host took up to 49% of 10 s. The report does not say when, so that cause is likely but not shown.

The three faults then brought no violation, and their 6,851 victims went on within 1.28 s. The mean was 12.7 busy cores, as in the nights that passed.
First frames took 1,122 ms at p99.9. Streams were 54.8% in the rush, over the limit of 54.3%.

We did not run it again. To rule out a regression, run f8ce9f7a and this code in turn beside a rival that takes a set share of the cores. The report should also say when the host took its time.

## The nights up to 0.6.0, in short

**Two later nights failed**, with 87,842 violations at `14da61da` and 263,318 at `d3e48222`, and a few refusals. Their host took up to 29 and 49% of 10 s.
`69cf4110` then passed on 32 cores: a whole night of 88,500 viewers on a new trace, and three of 400 s in turns with `f8ce9f7a`, on 85% of that commit's processor time. It also passed a frozen zone under 44,000 viewers.

Three shortened nights (`UNTIL=420 FAULTS=350`) at `9d202ced` passed too, in turn with 0.4.0.
The cluster took 53, 50 and 49% of 0.4.0's processor time, and the players 53, 52 and 51%. It has one shard of five replicas, where 0.4.0 has three of three.
Another, on an earlier build, had two million violations when its host took a fifth of the machine, and up to 38% of 10 s.
