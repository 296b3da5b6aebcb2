# A connection to the successor, opened in calm times

## Problem

Release night failed when its busiest edge froze. Thousands of victims shook hands in the same 200 ms, each at about 1 ms of the edges' time, and others' frames and starts waited behind them.

## Options

We built two, and timed them in turns against neither, three times each. One lecture in 14 of a hastened release night gave 4,800 viewers on five edges, with TLS,
on six cores of a busy machine. The frozen edge had about 1,000 victims. `experiments/standby_rivals` has the switches.

```sh
benchmarks/failover/victims.py build/convoy slice.csv 45 freeze --edges 5
```

| The successor is dialled | Slowest recovery, s | Edges' time for a victim, µs | Slowest start, ms | Before the fault: edges' cores | Their memory, MiB | Connections opened |
|---|---|---|---|---|---|---|
| At the doubt, as in 0.4.0 | 1.48, 1.52, 1.54 | 827, 890, 1,030 | 249–284 | 0.60–0.71 | 281–285 | 6,100 |
| Over the 400 ms before it | 1.27 each time | 1,210, 1,246, 1,265 | 236–266 | 0.63–0.71 | 283–284 | 6,100–6,500 |
| **In calm times, and in those 400 ms if it is missing** | 1.26, 1.27, 1.27 | 331, 394, 490 | 172–208 | 0.71–0.75 | 305 | 10,500–11,100 |

No run broke a promise. The first frame's p99.9 says nothing at this size: it was 27 to 172 ms, by whether seven newcomers met the frozen edge.

1.26 s is the floor of today's rules: 360 ms between messages, 700 ms of silence, and 200 ms in which companions gather. Dialling early reaches it while cores are free, but
does more work than before. Only the standby takes the work out of the failure, which is what counts on full machines, or when many edges fail. So we kept it.

**It costs** about a tenth more of the edges' time in these runs, whose viewers had all just come, and 4.6 KB of their memory for each viewer, apart from the kernel's.
Edges, proxies and the generator need twice the files and ports. We did not time a settled night.

## The design

- **The edge asks for it**, from 200 viewers on. So small sites and older edges get no idle connections, and an edge that is short of files stops asking.
- **A silence only brings forward a standby that was due anyway.** At first every player dialled in any silence. A stall of 600 ms then cost a handshake for each viewer, which two tests forbid.
  Screens that would stall dial in the first two thirds of the 400 ms.
- Standbys are kept apart from viewers, so the edge's rounds pass them over. The edge never writes to one, and the player beats every 20 s.

## What failed

Our first trial had 13,000 viewers on those six cores, which could not carry them. The slowest recovery was 3.3 s with neither, 6.6 s with early dials in any silence, and 10.3 s
with standbys that were renewed every 5 s and kept among the viewers. That is one run each, and we did not repeat it with the design above.
So standbys are no cure for a machine that is overloaded before the failure, and may make it worse.

A standby whose path has died unnoticed costs its victim 700 ms, like a frozen successor.
