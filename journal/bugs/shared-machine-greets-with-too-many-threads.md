# Edges that share a machine each shook hands on eight threads

**State:** partly fixed
**Cost:** An edge that shares its machine with many others uses fewer cores for a burst of handshakes

Release night on one machine showed it: hundreds lost the rate just after an edge froze. 3915fcf has it too.

**Cause.** I sampled the scheduler's figures every 200 ms through such a failover. Edges' loops waited for a processor for up to 106 ms of 200, while handshake threads took 22% of the machine.
Each of 19 edges had sized its pool for the whole machine, and all of them greet at once.

**Fix.** The pool is no larger than the edge's share of the cores, as its socket threads already were.

**What that gains is small, and the runs are noisy.** These took turns on a fresh machine of 32 cores: 42,700 viewers, two edges frozen in each run. Brackets give the seconds that the host took away.

| Threads for each edge | Rate violations | Late starts | Longest wait of an edge in 200 ms |
|---|---|---|---|
| 8, as before | 2,607 (228), 938 (50), 35 (1) | 125, 90, 5 | 157, 150, 141 ms |
| **1, its share** | 0 (86), 5,366 (79), 0 (1) | 6, 221, 3 | 140, 162, 127 ms |
| 1, as `SCHED_BATCH` | 24 (14), 0 (6), 0 (6) | 1, 0, 10 | 143, 142, 147 ms |
| 8, as `SCHED_IDLE` | 1,071 (1), 0 (4), 959 (20) | 2, 6, 12 | 110, 103, 117 ms |

**Wrong guess.** I expected the waits to end. They do not, even when handshakes run only on idle cores, because the players and the edges' own loops want the same cores at that moment.
`SCHED_IDLE` was also dropped because any busy neighbour would starve the handshakes.

**Test.** `EdgeThreads.ForHandshakesAreNoMoreThanTheEdgesShareOfCores`. It fails without the bound.
