# `national` collapses on one machine of 32 cores, and those who already play lose the rate

**State:** open

**Cost:** Beyond about 85,000 playing viewers, the cluster and its players stall together and do not recover while viewers keep coming

Found by the first run of the whole of `national` on one machine, at `8472bd9d`. Violations were in the thousands by 120 s, eight minutes before the first fault.
From then on 78,000 to 110,000 played, of up to 317,000 viewers. It ended with 3.5 million refusals and 15 million possible violations. [The figures](../where-the-time-goes.md#the-national-night) include a second, shorter run at `4a834f23`.

**Cause.** The cores ran out. At [about 270 µs a viewer-second](../half-the-cost.md), 240,000 playing viewers and their players would need about 65. The nodes all started, and 58 GiB of memory stayed free.

Refusals are then right, but they came too late: the first was after 120 s, when 16,381 possible violations had been counted. The players share the cores, and [a rush can overfill such a machine](nodes-book-the-same-cores.md).
Edges logged 34,936 stalls. They gave up a stream server 8,468 times for a stall of their own, and detached their viewers 648 times. The viewers' returns probably kept the machine full, which we did not trace.

At `5d30f335` [a scale of 0.3 passed](../national-on-one-machine.md), with 70,000 playing on 14 cores. Two runs at 0.4 collapsed while the host took over a third of the machine.
One had carried 82,000 on about 18 cores until then. The other let in nearly everybody: it had 17,009 refusals beside 8.8 million possible violations.

**Fix.** It needs a lower cost for young streams. Admission [now closes sooner](../machine-budget.md#why-the-first-refusal-came-with-the-cores-full), which on four cores lessened the violations and did not end them.

**Test.** None in the suite, as it takes a whole machine for a quarter of an hour:

```sh
WORKLOAD=national SEED=6701 UNTIL=740 scripts/own-network benchmarks/night/run.sh build/convoy 1
```
