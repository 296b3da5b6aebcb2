# Release night on one machine

**The aim was three runs out of three with no violation, and we got two**, at 53,400 viewers. We did not find the largest size that fits.

## Method

On separate virtual machines a probe must explain the stalls. On one quiet machine nothing should need explaining. `benchmarks/night/run.sh` runs the night there
with TLS. It kills the busiest stream server, 20 s later a store replica, and after 20 s more it freezes the busiest edge. The cluster is the one that
`convoy bench` lays out by default: 17 to 21 edges of one thread, and 17 stream servers.

Each group of runs had a fresh 32-core AMD EPYC virtual machine, whose host has other tenants. Short runs chose the size: they last 375 s, with faults from 315 s.
The long ones last 870 s, with faults from 600 s, and so end just before the rush does.

## Every run

| Commit | Length, s | Scale | Seed | Viewers | Busy cores | Lost to the host, s | Violations | First frame: p99.9, maximum, ms | Slowest save, ms | Recovery, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `0a97e8e` | 375 | 0.5 | 41 | 36,278 | 15 | 5 | 0 | 19, 310 | 499 | 1.52 |
| | 375 | 0.65 | 42 | 47,122 | 20 | 3 | 0 | 37, 385 | 976 | 2.02 |
| | 375 | 0.73 | 43 | 52,944 | 23 | 5 | 0 | 115, 457 | 1,127 | 2.17 |
| `deddc90` | 375 | 0.8 | 50 | 58,024 | 24 | 72 | 0 | 104, 495 | 817 | 1.82 |
| | 870 | 0.6 | 51 | 53,376 | 16 | 11 | 0 | 21, 396 | 553 | 1.60 |
| | 870 | 0.6 | 52 | 53,369 | 16 | 9 | 0 | 19, 239 | 497 | 1.46 |
| | 870 | 0.6 | 53 | 53,458 | 19 | **1,357** | **5,276 rate, 1 start** | 289, 773 | 816 | 1.87 |

Nobody was refused. Between the two commits [a successor got more time to read](first-frames.md#a-successor-that-did-not-read), and long chases began to batch sooner.
We did not separate the two.

## The run that failed

Its first violations were at 218 s, long before any fault, in windows 5.1% slow. At about that time the kernel counted 10.7 of the 32 cores as stolen, and a minute later 5.2.
The nodes logged 60 stalls of their own processes. So the machine was not quiet, and that is the likely cause. But no probe ran, and we kept only the first three
violations, so we cannot say that it explains them all. The run counts as failed, and was not repeated.

## What limits the size

- **The start promise during the failover gives way before the processors do.** The slowest start nears 500 ms with a quarter of the cores idle. In the two clean long runs,
  the starts over 100 ms cluster in the seconds after the freeze, when the successors greet some 2,500 victims.
- That is why the long runs have a scale of 0.6: the rule, set beforehand, was 0.7 only if the short run at 0.8 kept every start under 380 ms. It was too cautious for the
  processors. We had expected the load to grow with the rush, but it stays level from 300 s on, as newcomers share streams. Half of the cores stayed idle.
- The players cost as much as the edges, about 6 cores each, [after their cut](cheap-players.md). The store takes 1.2 cores, and the stream servers 0.6.
