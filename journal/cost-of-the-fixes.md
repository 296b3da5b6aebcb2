# What the fixes cost in speed

`convoy bench --from 25 --to 55` on the first 55 s of `steady-study` at a scale of 0.4, seed 7. 3915fcf and eeeb2d1 took turns, three runs each, on 32 cores
of an AMD EPYC that ran nothing else. The later commit has the fixes to the store, the edge, the judgement of links and HTTP's limits. No run had a refusal or a violation.

| | 3915fcf | eeeb2d1 |
|---|---|---|
| Streams per playing viewer | 0.315, 0.324, 0.315 | 0.313, 0.317, 0.320 |
| First frame, median, ms | 5.3, 5.4, 5.3 | 5.6, 5.6, 5.6 |
| First frame, p99.9, ms | 8.8, 9.5, 9.5 | 10.0, 10.0, 10.6 |
| Save, p99.9, ms | 27.4, 27.6, 27.4 | 27.6, 27.5, 27.9 |
| Processor seconds, players included | 252, 273, 243 | 274, 261, 263 |

A first frame is about 0.3 ms later, and we did not find which fix did that. The processor's median is 4.5% higher, within the old range.

The same again with cbd30a1, which adds bookings, relayed saves and the new booking of links. Again no run had a refusal or a violation.

| | 3915fcf | cbd30a1 |
|---|---|---|
| Streams per playing viewer | 0.317, 0.316, 0.322 | 0.315, 0.313, 0.311 |
| First frame, median, ms | 5.4, 5.4, 5.4 | 5.4, 5.5, 5.5 |
| First frame, p99.9, ms | 8.7, 9.0, 9.2 | 9.4, 9.5, 9.7 |
| Save, p99.9, ms | 27.5, 27.4, 27.5 | 27.5, 27.4, 27.6 |
| Processor seconds, players included | 263, 261, 260 | 256, 251, 255 |

These players are on loopback, so they do not show that distant viewers now merge more slowly, nor that a full link admits fewer.

## A frozen edge

`convoy bench --tls --from 90 --until 128 --fault 112:freeze:edge` on `release-night` at a scale of 1.7, seed 7: 42,700 playing viewers on 18 edges, of whom 2,700 are victims.
Each pair took turns on a fresh machine of 32 cores, four runs each. 65d9a07 has the first [fix for handshakes](bugs/handshakes-wait-behind-requests.md).

| | 3915fcf | fc587a9 | 3915fcf | 65d9a07 |
|---|---|---|---|---|
| Late starts | 0, 0, 0, 0 | 0, 4, 1, 10 | 1, 5, 0, 3 | 1, 0, 0, 1 |
| Rate violations | 0, 0, 0, 0 | **572**, 0, 0, 0 | 15, 0, 0, 0 | 0, **884**, 0, 0 |
| Opening a connection, p99.9, ms | 122, 113, 133, 154 | 166, 180, 143, 189 | 155, 171, 119, 141 | 175, 110, 182, 114 |
| Slowest recovery, s | 1.86, 1.86, 1.77, 1.93 | 2.20, 1.81, 1.97, 2.02 | 2.21, 2.34, 2.01, 1.66 | 2.19, 1.83, 2.03, 1.85 |
| Longest stall of a node over 100 ms | Not kept | 122, 101, none, none | 105, none, none, none | 144, 170, 138, none |

This size is at the machine's limit, and 3915fcf fails it too. Starts are now no worse. **Stalls may be**: the rate broke for hundreds in two runs of eight, and for 15 in one of 3915fcf's eight.
The host took 68 s of processor from 65d9a07's first run.

Three more runs each, of 3915fcf and 74d8e3d, logged every long turn of an edge's loop. **The edges were waiting for a processor**: turns of 160 to 214 ms used 35 to 66 ms of it, in both programs, and no time went to HTTP.
Players and nodes share the machine, and all greet at once. The longest turns were 174 and 111 ms at 3915fcf, with one late start each, and 174, 214 and 112 ms now, with 1, 4 and 4 late starts and once 474 rate violations.
The host took 312 s from 3915fcf's first run, which had 17,854. Eleven runs each do not settle whether we are worse.

The whole night at a scale of 0.6, seed 8201, **failed at b7853c8**: 673 rate violations and two late starts, and no refusal. Every violation came within seconds of the edge's freeze, when three edges stalled for 112 to 164 ms.
Others were reading files on that machine meanwhile.

## A shortened night

`SEED=8302 UNTIL=440 FAULTS=370 benchmarks/night/run.sh build/convoy 0.6`, in turns on a fresh machine of 32 cores. No run had a violation or a refusal.

| | 3915fcf | 26f18bb |
|---|---|---|
| Streams per playing viewer | 0.702, 0.702, 0.702 | 0.702, 0.702, 0.702 |
| First frame, p99.9, ms | 29, 21, 21 | 24, 22, 24 |
| Save, p99.9, ms | 110, 107, 85 | 84, 76, 63 |
| Slowest save, ms | 535, 539, 515 | **849, 656, 739** |
| Slowest recovery, s | 1.51, 1.59, 1.56 | **1.76, 1.60, 1.60** |
| Handovers | 453, 417, 421 | **1,763**, 656, 438 |
| Processor seconds, players included | 6,346, 5,950, 5,923 | 6,100, 5,938, 6,178 |

We did not trace the three that are worse. The whole night at 9e9a026, seed 8301, **failed** with 11 rate violations and four late starts, between 260 and 290 s. Others were making checkouts and reading files on that machine then.

The whole night at 7cae9bad, seed 8401, alone on the machine, **passed** with no violation or refusal. It was run once. First frames took 148 ms at p99.9 and 356 ms at most, the slowest save 864 ms, and recovery 1.76 s. That p99.9 is far above the 20 ms of deddc90's nights. No old program ran beside it, so whether the machine or the fixes caused that is not known.

## Not timed

Each of these may be slower: `restore`, a replica's start, salvage and `add-shard`; ingest and lists, which read whole files; scans of a media folder; cold starts from a bucket; bursts of connections.

The store's random storms now catch two planted bugs later: `kIgnoreCrashVectors` at seed 184, where 3915fcf needed 10, and `kIgnoreGaps` at seed 252, where it needed 16. We did not find out why. Under the
sanitizers the second takes about seven minutes, and is CI's slowest test.

## 0.5.0 against 0.4.0

```sh
build/convoy workload release-night --scale 0.8 --seed 8501 --until 150 |
  build/convoy bench --trace - --tls --from 60 --until 150 --json \
    --fault 90:kill:stream --fault 110:kill:store --fault 130:freeze:edge
```

The releases took turns, 0.4.0 first, three runs each with no warm-up, on a fresh virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else. These are all the runs.
Each had 28,571 students, about 24,000 playing at the end, and 17 edges, and used eight or nine cores on average. The generator was never overloaded. 0.4.0 ran three store replicas, and 0.5.0 five.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Processor seconds: store | 86, 83, 79 | **168, 159, 151** |
| Edges | 559, 518, 501 | 553, 517, 496 |
| Stream servers | 81, 77, 75 | 78, 74, 71 |
| Director and etcd | 5.0, 4.8, 4.8 | 4.9, 4.7, 4.5 |
| Players | 488, 454, 450 | 469, 442, 427 |
| All | 1,219, 1,138, 1,110 | 1,273, 1,197, 1,151 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| Rate violations excused by the faults | 2,374, 2,317, 2,325 | 2,301, 2,373, 2,375 |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| First frame, median, ms | 12.0, 11.7, 11.6 | 11.8, 11.5, 11.3 |
| First frame, p99.9, ms | 170, 35, 57 | 52, 170, 30 |
| Slowest first frame, ms | 244, 202, 211 | 254, 190, 219 |
| Save, median, ms | 12.8, 12.6, 12.5 | 12.7, 12.5, 12.4 |
| Save, p99, ms | 26.2, 26.2, 26.0 | **28.2, 27.9, 27.5** |
| Save, p99.9, ms | 64, 65, 71 | **102, 76, 122** |
| Slowest save, ms | 235, 252, 219 | 281, 232, 308 |
| Slowest recovery, s | 1.19, 1.16, 1.15 | 1.19, 1.15, 1.26 |
| Streams per playing viewer | 0.908, 0.907, 0.907 | 0.908, 0.909, 0.907 |
| Handovers | 1,016, 938, 705 | 756, 996, 431 |
| Seconds spent waiting for the host's processors | 8.7, 0.8, 0.9 | 1.4, 0.9, 0.7 |

**The store takes 91% more processor time**, where the two further replicas alone would suggest 67%. The total's median is 5% higher: that is within the old range, but 0.5.0 was 4 to 5% higher in each pair.
**The slowest saves are slower**: at p99 and p99.9, every run of 0.5.0 is worse than every run of 0.4.0. The edges show no cost. First frames at p99.9 vary too much to compare.

The changes were measured together, so we do not know what each costs. First saves were not timed apart from the rest of the 448,000. The players bring their own tokens, so exchanging a link for a sign-in was not timed.
The night was cut at 150 s, while students are still arriving and before the rush on the new lecture begins at 300 s. So few streams have merged, and these figures do not compare with those of longer nights.
Players and nodes share one machine, so a further round to the store costs less here than over a network.

## The fixes after 0.5.0

`69cf4110` and `66916bc9` ran in turn, three times each, on 32 otherwise idle AMD EPYC cores. The host took under 1% of any 10 s.

```sh
SEED=9501 UNTIL=400 FAULTS=330 benchmarks/night/run.sh build/convoy 1
```

| | `69cf4110` | `66916bc9` |
|---|---|---|
| Violations, refusals and rewinds | 0, 0, 0 | 0, 0, 0 |
| First frame, p99.9, ms | 23.8, 23.6, 22.8 | 23.4, 22.4, 24.2 |
| Save, median, ms | 209, 209, 209 | 210, 210, 210 |
| Median recovery, ms | 338, 344, 360 | **381, 379, 375** |
| Slowest recovery, s | 1.27, 1.35, 1.37 | 1.27, 1.37, 1.27 |
| Processor seconds: store | 279, 271, 264 | **307, 295, 311** |
| Whole cluster | 2,630, 2,567, 2,491 | 2,613, 2,504, 2,666 |
| Handovers | 1,208, 1,395, 1,327 | 1,259, 3,108, 1,698 |

The store takes 13% more processor time, and the median recovery is 10% slower. [The receipt](bugs/two-damaged-logs-lose-a-save.md) is the likely cause of the first, but the fixes were timed together.
The slower recovery and the 3,108 handovers are untraced.

### Later fixes

`adda8ba1` and `f34c14bd` ran in turn in the same way, with `SEED=9502`. These are all the runs. The host took 16% and 23% during the first pair.

| | `adda8ba1` | `f34c14bd` |
|---|---|---|
| Violations | **398,605**, 0, 0 | 0, 0, 0 |
| Refusals | **70**, 0, 0 | 0, 0, 0 |
| First frame, p99, ms | 746, 20.1, 20.1 | 44.8, 20.0, 20.7 |
| Median recovery, ms | 651, 373, 383 | 377, 377, 387 |
| Slowest recovery, s | 1.32, 1.30, 1.27 | 1.27, 1.29, 1.28 |
| The cluster's processor seconds | 4,220, 2,582, 2,586 | 2,753, 2,543, 2,727 |

The median processor time, as the host measured it, was 3.8% higher. The zones' fixes came after `f34c14bd`.

`ea7edba6` and `ffb0fa07` then ran likewise, with `SEED=9503`. The second has the notes on replaced places, and avoids stalled stream servers. The host took 43% and 26% during the first pair, and 13% in the fourth run.

| | `ea7edba6` | `ffb0fa07` |
|---|---|---|
| Violations | **838,453**, 0, 0 | **491,866**, 0, 0 |
| Refusals | **623**, 0, 0 | **10**, 0, 0 |
| First frame, p99, ms | 5,046, 22.4, 21.0 | 856, 22.7, 20.4 |
| Median recovery, ms | 138, 375, 369 | 1,016, 410, 363 |
| Slowest recovery, s | 14.9, 1.27, 1.27 | 1.81, 1.30, 1.31 |
| The cluster's processor seconds | 3,829, 2,714, 2,766 | 3,589, 2,883, 2,679 |

The median processor time was 4% higher, within the old range.

### The last check

An independent tester (a model) ran `69cf4110` and `f06cfb7e` in turn, three times each with no warm-up, on a fresh virtual machine of 32 AMD EPYC cores that ran nothing else.
These are all the runs. **Three of the six failed**: two of `69cf4110`, and one of `f06cfb7e`. Each had about 58,000 playing viewers at its peak.

```sh
SEED=9504 UNTIL=400 FAULTS=330 scripts/own-network benchmarks/night/run.sh build/convoy 1
```

| | `69cf4110` | `f06cfb7e` |
|---|---|---|
| The most that the host took of any 10 s, % | 0.1, 5.3, **40.7** | 2.9, 0.2, **42.7** |
| Violations | 0, **318,027**, **787,006** | 0, 0, **279,510** |
| Of the order | 0, 970, 0 | 0, 0, 0 |
| Of the rate | 0, 271,916, 782,942 | 0, 0, 276,549 |
| Of starts | 0, 1,896, 3,995 | 0, 0, 2,961 |
| Of resuming | 0, 43,245, 69 | 0, 0, 0 |
| Refusals | 0, **541**, **4** | 0, 0, 0 |
| Rewinds | 0, **970**, 0 | 0, 0, 0 |
| First frame, median, ms | 10.4, 10.9, 13.7 | 10.4, 10.4, 34.8 |
| First frame, p99, ms | 20.0, 319, 705 | 20.7, 20.0, 618 |
| First frame, p99.9, ms | 23.2, 4,227, 1,286 | 24.4, 23.0, 1,065 |
| Save, median, ms | 209, 223, 279 | 210, 210, 251 |
| Save, p99.9, ms | 602, 7,274, 1,319 | 602, 602, 991 |
| Median recovery, ms | 348, 342, 1,147 | 399, 373, 868 |
| Slowest recovery, s | 1.27, 1.36, 4.35 | 1.29, 1.33, 1.94 |
| Streams per playing viewer | 0.682, 0.660, 0.703 | 0.681, 0.681, 0.711 |
| Handovers | 2,932, 1,120, 6,607 | 1,491, 1,297, 10,702 |
| Processor seconds: store | 270, 307, 280 | **329, 321, 326** |
| Whole cluster | 2,564, 2,846, 3,054 | 2,706, 2,585, 3,751 |
| The generator's longest delay in reading, ms | 10, **8,526**, 523 | 10, 9, 422 |
| Seconds spent waiting for the host's processors | 4.7, 76, 1,624 | 43, 5.6, 3,014 |

Both runs of the last pair broke the rate before the first fault, and the host took over 40% of some 10 s in each. That fits [stolen time](bugs/stolen-time-breaks-promises.md), but neither was traced.
**The second run of `69cf4110` is unexplained.** The host took at most 5.3%, yet the generator read up to 8.5 s late, and 970 viewers went back. The violations that it listed first are from 352 s, just after the replica's death was due.
The nodes' logs were not kept. Three runs do not show that `f06cfb7e` is free of this.

Only one run of `69cf4110` passed, so the comparison is thin. Against it, the two passing runs of `f06cfb7e` have the same first frames and saves, to about 1 ms.
**The store takes 19 and 22% more processor time**, the whole cluster 1 and 6% more, and the median recovery is 7 and 15% slower. The store's and the recovery's costs point the same way as at `66916bc9`.
Changes after `f06cfb7e`, some of them to the edge, were not timed.
