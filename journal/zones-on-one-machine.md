# Zones on one machine

**No run with a lost zone has passed at 45,000 viewers.** These runs had at most 12 cores of a machine whose other cores were compiling. Each was made once, and all are listed.

## The problem

`convoy net` knows a link by its port. A cut between zones, or a round trip for each pair, also needs to know who dialled.

| Option | |
|---|---|
| Every process binds a source address | Not built: it changes the product for a test's sake, and leaves out etcd |
| All packets pass the emulator | Not built: a packet costs it about 15 µs, and a viewer makes about 20 a second |
| **A namespace for each zone, and one for a router** | Traffic inside a zone stays on loopback. The emulator sees only what must be delayed, and a cut is a routing rule |

Students share their zone's namespace. Routes to the edges' viewer addresses give them a source address of their own, which the config can list.
All addresses are in 127/8, or each node would take its zone's whole traffic for a load on its own link.

Our first cut also caught packets that came *to* the zone's students from other zones. A third of the victims then waited for the cut's end, which looked like a fault of Convoy's.

Nobody on release night continues from a saved place, so the night cannot show a lost one. `benchmarks/zones/run.sh` adds visitors who stop, and continue 10 s later.

## The runs

All have TLS, and arrivals that are hastened to as many as 290 a second. Delays are 10, 25 and 40 ms.

| Rows | Viewers | Delays | Busiest cores | Result |
|---|---|---|---|---|
| Six at once | 1,400 each | Yes | 7 of 7 | Tens of thousands of violations. We had forgotten that each has 20 generators |
| `cut`, `isolate`, most of `restart` | 7,400 | Yes | 4.3 of 8 | No violation. The cut's 3,007 victims went on within 1.39 s, with three refusals. Isolation froze no screen. **One "continue" was refused** while a replica restarted, which we cannot explain |
| `restart` | 7,400 | Yes | 4.5 of 6 | Passed, with all 23 nodes |
| `kill` | 18,300 | Yes | 9.5 of 12 | 7,386 victims within 1.07 s. **Two starts took 722 and 625 ms** |
| and then `freeze` | | | | **6.5 s, and 8,027 violations.** TCP measured round trips of up to 861 ms |
| `kill`, `freeze` | 18,300 | No | 7.6 of 12 | No violation or refusal. About 7,400 victims within 0.55 and 1.61 s. So the emulator or the distance broke the run above, and we do not know which |
| `streams` | 7,400 | No | 3.5 of 5 | 0.4% more than one zone, but in a first minute, when little has merged |
| `kill`, `isolate`, `freeze` | 44,500 | No | 12 of 12 | Clean until the kill, whose 17,570 victims went on within 2.17 s. **The cores then stayed full, with 1.2 million violations** |
| `distant`, at 35 arrivals a second | 400 | Yes | 1.6 of 4 | **30 refusals and five late starts** in the first 2 s, and one of 510 ms later |
| The same with `--unlisted`, and warmed links | 400 | Yes | 2.1 of 4 | **One refusal, and 23 late starts** throughout, of up to 693 ms |

The first two rows predate the reserve for a zone, and the first `distant` the warming of distant links.

The overload did not end when the zone returned. Edges offered 104,000 handovers, of which 11,000 completed, and players opened 555,000 connections.
Its 3,149 violations of order were all viewers who were sent back. Generators and nodes starved each other, so we cannot say how much of that loop is Convoy's.

Before any fault, listed students had every frame from their own zone and no video crossed between zones, but for the `distant` run, with 98.7%.
**Other packets between zones were 10 to 15% of the last hop**, with frames of 128 bytes: saves, standbys' handshakes, and the generator's reading of counters. We did not split that figure.
From 10 to 30 s after a return, 98.8 to 99.1% of starts were at home. We did not trace the rest.

## On 32 cores

At e70ff5a1, `run.sh kill,isolate,freeze,cut 0.65 --ramp 240 --round-trip 0 --seed 9331` reached 51,500 viewers, and **failed**: 343 rate, 23 start and 2,139 resume violations, and 15 refusals.
Victims went on within 0.74 s of the kill, 1.30 s of the freeze and 1.72 s of the cut, whose zone held only one replica. All were saved again 21 s after the kill, and 40 s after the isolation.
The examples that we read all date from the isolation's first seconds. Nothing was traced.
