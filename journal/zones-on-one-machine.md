# Zones on one machine

**No run with a lost zone has passed at 45,000 viewers.** These runs had at most 12 cores of a machine whose other cores were compiling. Each was made once, and all are listed.
[A later run](national-on-one-machine.md#the-largest-of-three-zones-is-lost) on 32 quiet cores failed by ten violations.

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

## On 20 cores

The machine's other twelve were compiling. Each run was made once, and all are listed but one that was stopped after a profile. "Mends" are [the two steps for severed zones](severed-zones.md#with-thousands-of-viewers).

| Mends | Rows | Viewers | Delays | Busiest cores | Result |
|---|---|---|---|---|---|
| None | `isolate`, `freeze` | 14,600 | No | 6 of 6 | **36,938 violations**, 17 of order, and 38 refusals |
| None | The same | 7,400 | No | 3.9 of 6 | **91 of rate**, the first as the frozen zone woke. The host took up to 16% |
| First | `isolate` | 14,700 | No | 5.9 of 8 | No violation or refusal |
| First | All four | 8,800 to 9,700 | Yes | 5.0 of 10 | No violation or refusal. Victims went on within 2.00 s (freeze), 0.55 (kill) and 1.46 (cut). No larger size was tried |
| First | All four | 44,300 to 49,200 | No | 18.6 of 20 | **33,022 of rate, 338 of start, one of resume, one viewer sent back, and 90 refusals** |
| Both | `isolate` | 14,700 | No | 6.1 of 8 | **282 of rate**, in windows that ended after the trace did. The host took up to 17% |
| Both | All four | 45,700 to 50,800 | No | 18.8 of 20 | **46,666 of rate, 449 of start, eight of resume, and 53 refusals.** Frames stopped for 58 bystanders |

The last is `run.sh cut,kill,isolate,freeze 0.64 --ramp 240 --round-trip 0 --examples 20000`, at b07d74dd. Victims went on within 2.55 s of the cut, 1.26 s of the kill and 2.94 s of the freeze,
whose zone held one replica. No position was lost and nobody went back. The last waits for a save ended 8.4, 1.2 and 10.4 s after those, and 29.6 s after the isolation, which had all the refusals.
Each fault made 13 to 36 starts late in its first seconds. Most other violations began at a zone's return, or during the isolation's handovers.

**Where the cores go.** In the first large run the calm cluster and its generators took nine. After each loss *and* each return they took five or six more for 20 s, which is the time in which
standbys follow a new route. The run opened 423,000 connections. A frozen zone wakes into that, and here its work takes cores from the other zones.
Keeping a standby that is still good would spare most of those handshakes, but would part companions. We did not build it.

**"Saved again" was partly a wrong measure.** It was the end of the last wait of over a second, so in the run with delays, whose slowest save took 1.07 s, it read 54 s.
It now leaves out a save that is itself acknowledged within 3 s, and waits that begin in the second of the return. It still counts a paused viewer who finds out late that their edge is silent.
