# `national` on one machine

**The whole of `national` does not fit on 32 cores, and the largest scale that has passed is 0.3:** 90,000 viewers, of whom 70,000 play. It passed once, in its only run.
Both runs at 0.4 failed while the host took over a third of the machine, so the limit on a quiet host is not known. With lost zones, a scale of 0.25 failed by ten violations.

## Method

`5d30f335` ran on virtual machines of 32 AMD EPYC cores that ran nothing else, with TLS and frames of 128 bytes. The players share those cores.
The seeds were fixed beforehand, and every run is below. 0.6.0 was not run, so nothing here compares the two.
These runs predate [admission's earlier closing](machine-budget.md#why-the-first-refusal-came-with-the-cores-full).

```sh
WORKLOAD=national SEED=8413 UNTIL=740 scripts/own-network benchmarks/night/run.sh build/convoy 0.3
scripts/own-network benchmarks/zones/run.sh kill,freeze,cut,isolate 0.25 --workload national --ramp 240 --round-trip 0 --seed 8421
```

## A stream server, a replica and an edge are lost

The faults come at 600, 620 and 640 s. The runs end at 740 s of the workload's 900, which is 20 s after the rush.

| Scale, seed | 0.4, 8411 | 0.4, 8412 | 0.3, 8413 |
|---|---|---|---|
| Verdict | **Failed** | **Failed** | Passed |
| Core-seconds that the host took | 6,134 | 616 | 297 |
| The most of any 10 s | 50% or more, from about 80 s | 39%, from about 680 s | 12% |
| Violations | **8.8 million possible** | **432,031 possible** by 720 s | 0 |
| The last progress line that we kept with none | 70 s | 560 s | |
| Refusals | **17,009**, from between 140 and 210 s | **551** by 720 s, and none by 670 | 0 |
| Playing at the end | 96,067 | 89,451 | 69,900 |
| Busy cores in the busiest 10 s | 30 | 21 | 14.1 |
| Edges, stream servers | 27, 17 | 27, 17 | 21, 17 |

Neither failed run has a report. The first was stopped when its report was still unwritten after two minutes, and we interrupted the second near its end.
Their figures are from lines of progress, whose *possible* violations include those that a failure would excuse.

| The run that passed | |
|---|---|
| Students, and frames checked | 100,941, 1.19 billion |
| First frame, ms: median, p99.9, maximum | 15, 37, 187 |
| Save, ms: the same | 257, 705, 810 |
| Victims of the stream server, and of the edge | 4,607 within 0.48 s, and 4,263 within 1.40 s |
| Streams per playing viewer from 300 s: cluster, new lecture | 56.9%, 9.3% |
| Messages of frames a viewer-second | 4.24 |
| Processor-seconds: edges, store, stream servers | 4,032, 562, 326 |
| The cluster with director and etcd, and the players | 4,945, 2,796 |

Promise 5 was not judged, as the run has no steady window.

**What gives way.** In both failures the host's processors did, before the machine's own were full.

- Seed 8412 had no possible violation with 82,185 playing on about 18 cores. It had 5,043 at 670 s, after all three faults and with 2 to 7% stolen. We cannot say how many of those the faults excuse.
  The host then took 20 to 39%. By 720 s the players were 6 s late, and only 14,157 streams were left of 40,585.
- Seed 8411 never recovered. **Admission did not protect those who played:** all but a few were let in while millions of windows lost the rate. That is [the open bug](bugs/national-collapses-on-one-machine.md).

A thousand playing viewers take about 0.2 cores in the rush. We infer that a quiet machine would be full at a scale of 0.55 to 0.6, and would fail somewhat sooner. No run has shown it.

## The largest of three zones is lost

One run at a scale of 0.25, with no delay between zones. It is shortened: those who precede the rush come in 192 s, and it ends at 500 s, before the rush does.
The zones have 45, 30 and 25% of the students. Each fault hits the busiest zone, which returns after 20 s, or after 60 s of isolation.

**It failed, with nine late starts and one violation of resuming.** It had no violation of rate or order, no refusal, and nobody went back, over 590 million frames.

| | Killed | Frozen | Cut off | Isolated with its students |
|---|---|---|---|---|
| At | 260 s | 310 s | 360 s | 410 s |
| Playing, in that minute | 42,300 | 44,600 | 47,300 | 47,300 |
| Replicas lost, of five | 2 | 2 | 2 | 1 |
| Victims | 19,643 | 21,579 | 23,213 | 1 |
| They went on within | 0.97 s | 2.10 s | 1.55 s | **5.4 s** |
| The last slow save ended after | 0.7 s | 9.2 s | 9.7 s | 8.6 s |
| Late starts | **3** | **5, and 1 in the 10 s after the return** | 0 | 0 |

The host took 4 core-seconds. The busiest 10 s had 18.2 busy cores, and 51,600 played at the end. The cluster took 3,518 processor-seconds and the players 1,811.
First frames took 15 ms at the median, 226 at p99.9 and 660 at most. The run opened 502,497 connections, and 32,492 of 32,514 handovers completed.

- **The late starts** that we read were plays of the new lecture within a second of a fault, and took 563 and 660 ms. The slowest opening of a connection took 558 ms.
- **The viewer who did not resume** had no frame for 5.4 s from 408.5 s, which is 2 s *before* the isolation. So the isolation is probably not the first cause. We did not trace it.

[Earlier runs](zones-on-one-machine.md) of this size on release night had from 343 to 46,666 violations of rate. Their workloads, orders of faults and machines differ, so this is no measured gain.
No smaller scale was tried, so the largest that passes with a lost zone is not known.
