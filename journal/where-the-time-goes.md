# Where the time goes on release night

## Method

```sh
SEED=8101 UNTIL=850 benchmarks/night/where.py build/convoy 1
```

One run of release 0.6.0 on a virtual machine of 32 AMD EPYC cores that ran nothing else, with TLS: 88,313 viewers, 31 edges, 17 stream servers, five replicas and 12 processes of players.
A stream server was killed at 600 s and a replica at 620 s, and an edge was frozen at 646 s. The script reads the kernel's accounts of every process each second.

**The night failed**, with 745,235 violations of the rate, 5,070 late starts, 57 of resuming and one refusal. The host took up to 26% of the machine in 10 s, and 1,881 core-seconds in all.
[Nights on a quieter host](towards-the-full-night.md) have passed. This one was not repeated to get a better figure, and it shows the case that matters.

## Beside the limit

A night is replayed in real time, so it cannot end sooner. What can shrink is the processor time for each second of one playing viewer.

The limit counts only the messages that the promises need, at 9.7 µs each. That is twice a bare small write on that machine (`build/roofline`: 4.8 to 4.9 in four runs), taking the reader's share to equal the writer's.

| Messages a viewer-second | | µs |
|---|---|---|
| Frames, for a stream that runs 2.6% fast | 1.9 | 18 |
| The same from the stream servers, at 0.56 streams a viewer | 1.1 | 10 |
| A save every 5 s, and its answer. Replicas take many in one message | 0.4 | 4 |
| **The limit**, with no cipher, decisions or checks of frames | | **33** |

The night took 14,743 processor-seconds for about 43.0 million viewer-seconds. That is **343 µs, or 10.4 times the limit**. After 660 s, when the threads had stopped queueing, it took 254, or 7.7 times.

## The phases

Cores are means. *In line* counts threads that were ready and had no core, and *on disk* those in a disk's call. All other threads slept until a timer or a message woke them.

| Phase | Arrival | Rush | Faults | After |
|---|---|---|---|---|
| Seconds | 0–300 | 300–600 | 600–660 | 660–850 |
| Playing viewers | 29,739 | 59,876 | 63,570 | 66,185 |
| Edges: cores, the kernel's share | 5.2, 51% | 12.2, 64% | 13.6, 64% | 8.6, 62% |
| Players | 4.2, 43% | 8.3, 52% | 9.3, 53% | 7.0, 54% |
| Store | 0.85, 45% | 0.99, 37% | 0.88, 39% | 0.72, 33% |
| Stream servers | 0.46, 37% | 0.82, 39% | 0.77, 41% | 0.45, 34% |
| Director and etcd | 0.04 | 0.05 | 0.05 | 0.04 |
| In line: edges, players, store, stream servers | 1.6, 1.5, 0.6, 0.3 | 14.4, 11.0, 2.2, 3.0 | 16.6, 12.1, 1.9, 2.9 | 2.7, 2.3, 0.8, 0.5 |
| On disk: the store | 0.54 | 1.24 | 0.91 | 0.27 |
| Cores of the median edge, the 90th percentile, the busiest | 0.17, 0.19, 0.20 | 0.39, 0.41, 0.48 | 0.44, 0.47, 0.49 | 0.29, 0.31, 0.32 |
| µs a viewer-second | 361 | 373 | 387 | 254 |

The kernel's share stands for sending and receiving. This run took no profile that would split it further.

## Single requests

| ms | Median | Slowest 1% | Slowest |
|---|---|---|---|
| First frame | 14 | 664 | 2,340 |
| Save, with its wait for a batch | 256 | 803 | 2,272 |
| Recovery of 7,321 victims | 676 | Not measured | 3,473 |

## Why the last were last

- **No node was the straggler.** The busiest edge had at most 23% more work than the median, and none used half a core.
- **They waited for a core.** In the rush 31 threads stood in line on average, against 5 to 6 afterwards, with more viewers. The first violation came at 285 s, five minutes before any fault.
- The 43,123 starts of over 100 ms were spread out: the worst second, 493, had 251. Two thirds were on open connections, and waited 184 ms for their answer at the median. The others waited 202 ms for their handshakes.
- **A viewer cost the edges 204 µs in the rush and 129 afterwards.** Part of that may be stolen time that the kernel books to the running thread. But edges also send more messages when they are late, and this run cannot tell the two apart.

## What follows

The machines were busy, and not waiting for each other, so each must be given less to do. Edges and players take 91% of the time, and over half of that is the kernel's, which is probably paid for each message.
So the order is: no further messages in trouble, then fewer messages, then less work for each. The store, at 5%, comes last.

## After rows and sick nodes

The same command ran once at `1c5cce62`, on another such machine. Its host took at most 0.11% of any 10 s, so the difference from the night above is the host's, as far as one run can tell. [Nights in turn](rows.md#shortened-release-nights) compare the two programs.

**It passed**, with 88,301 viewers, no violation and no refusal. It took 10,989 processor-seconds, which is **256 µs a viewer-second, or 7.8 times the limit**.

| Phase | Arrival | Rush | Faults | After |
|---|---|---|---|---|
| Playing viewers | 29,740 | 59,909 | 63,576 | 66,167 |
| Edges: cores, the kernel's share | 5.0, 50% | 7.1, 58% | 6.9, 60% | 7.2, 62% |
| Players | 4.2, 43% | 5.6, 49% | 5.5, 48% | 5.8, 49% |
| Store | 0.76, 43% | 0.82, 32% | 0.66, 31% | 0.71, 29% |
| Stream servers | 0.45, 38% | 0.50, 33% | 0.43, 34% | 0.43, 34% |
| In line: edges, players, store, stream servers | 1.3, 1.4, 0.6, 0.2 | 1.4, 1.6, 0.6, 0.3 | 1.4, 1.6, 0.5, 0.3 | 1.4, 1.6, 0.5, 0.3 |
| On disk: the store | 0.41 | 0.23 | 0.33 | 0.25 |
| Cores of the median edge, the 90th percentile, the busiest | 0.16, 0.19, 0.21 | 0.23, 0.25, 0.29 | 0.21, 0.26, 0.32 | 0.24, 0.28, 0.29 |

| ms | Median | Slowest 1% | Slowest |
|---|---|---|---|
| First frame | 8 | 22 | 176 |
| Save | 244 | 557 | 682 |
| Recovery of 6,859 victims | 391 | Not measured | 1,270 |

The tail was the fault's. Only seven starts took over 100 ms, all within three seconds of the edge's freeze, and they waited about 163 ms before they asked the edge that served them.

## The national night

```sh
WORKLOAD=national SEED=6701 UNTIL=740 benchmarks/night/where.py build/convoy 1
```

**It [collapsed](bugs/national-collapses-on-one-machine.md) in the third minute**, in one run at `8472bd9d` on 32 such cores. The host took 17 core-seconds in all, and 27 cores were busy on average.
The players were a minute late at the end, and the run was stopped at 870 s, before it had written its report. So it has no table by role, and these are its lines of progress.

| Second | 60 | 120 | 180 | 300 | 540 | 740 |
|---|---|---|---|---|---|---|
| Viewers | 49,406 | 99,438 | 149,885 | 204,933 | 269,225 | 317,049 |
| Playing | 44,663 | 85,864 | 88,847 | 83,164 | 78,436 | 110,017 |
| Streams per playing viewer | 96% | 88% | 84% | 63% | 50% | 41% |
| Refusals so far | 0 | 0 | 275,908 | 1.0 million | 2.8 million | 3.5 million |
| Possible violations so far | 44 | 16,381 | 929,664 | 4.0 million | 9.7 million | 15.1 million |

Its first 130 s ran again at `4a834f23`, on another machine, to read the kernel's accounts. **That host took 14% of the machine**, so the collapse came sooner and the costs are too high.

| Seconds | 30–50 | 50–70 | 70–90 | 90–110 | 110–130 |
|---|---|---|---|---|---|
| Playing viewers, in the middle | 30,583 | 44,508 | 57,493 | 70,631 | 77,604 |
| Edges: cores, the kernel's share | 9.9, 43% | 11.7, 48% | 13.0, 55% | 14.0, 55% | 13.9, 54% |
| Players | 7.0, 34% | 8.6, 38% | 8.5, 37% | 9.1, 37% | 10.8, 37% |
| Store | 1.5, 54% | 1.6, 49% | 1.8, 44% | 2.0, 40% | 1.8, 39% |
| Stream servers | 0.8, 47% | 1.0, 43% | 1.6, 48% | 1.7, 48% | 1.6, 45% |
| In line: edges, players, store, stream servers | 16, 6, 4, 2 | 48, 19, 6, 4 | 95, 31, 8, 6 | 96, 30, 10, 7 | 95, 32, 11, 7 |
| On disk: the store | 2.5 | 3.6 | 6.9 | 4.2 | 3.4 |
| Cores of the median edge, the 90th percentile, the busiest | 0.15, 0.20, 0.24 | 0.18, 0.24, 0.27 | 0.20, 0.25, 0.27 | 0.22, 0.27, 0.34 | 0.22, 0.29, 0.32 |

Five seconds of `perf`, from 110 s, had 45% in the kernel, 23% in Convoy's own code and 10% in OpenSSL's `libcrypto`. No function had 5%.
The cores ran out while 830 viewers arrived each second and nearly each had a stream of their own. [Shortened nights](half-the-cost.md) compare this program's cost with 0.6.0's.
