# The audit, run as a whole again

An independent tester (a model) ran [the audit](../tests/audit/README.md) twice, and seven scripts for sick nodes and overload. It wrote none of the product but the one fix below. Every run is here.

**The audit kept 45 of 49 scenarios at 8b048f88.** Three failures are the product's, and one was the audit's. No frame of 43 million was wrong or out of order, and no acknowledged position was lost.
All seven scripts gave the right result. The clusters were small: about 800 viewers, a fifth of the audit's full size.

The machine had 32 virtual AMD EPYC cores. The runs had cores of their own, while other work kept the load average at 10 to 110.

## The last check

It used `--scale 0.2 --seed 58331`, a new seed, and took 24 minutes with the scripts below. Four scenarios ran at a time on the same eight cores. The three with TLS had four cores each, and `burst` had all eight.
There were 51,817 starts. Outside the seconds in which a halved link settles, the slowest took 303 ms. The slowest victim went on after 1.7 s. Six of 53 faults missed their aim, by 35 to 205 ms.

| Scenario | What broke | Cause |
|---|---|---|
| `zone-severed` | One viewer's socket was silent for 1.43 s, which cost their screen the rate | **The product.** Their stream came from another zone, and they went on at another edge. It is [known](severed-zones.md) |
| `stalls` | One save was answered after 1.012 s, for a limit of 1 s | **The product**: [the edge stalled, and then kept the answer back](bugs/stalled-edge-answers-saves-late.md) |
| `letting-go-unsaved` | 228 of 754 viewers stayed on a halved link, where 238 must | **The product** sheds too many: [it is known](bugs/K17.md) to keep as few as a third, and this was 30%. About 505 were let go in the three other runs of such an edge, and 540 here |
| `damaged-lecture` | A server of 10 slots had 11 streams | **The audit**, which [took a small recording for a whole slot](changed-tests-audit.md). One run with the mended check was kept |

While a link settled, `shedding`, `letting-go` and `letting-go-unsaved` had 1,329, 3,426 and 3,544 violations, which the audit counts apart. One of the last was a start of 2.4 s.

These ran afterwards, with the same program and seed.

| Run | Result |
|---|---|
| `edge` at `--scale 1`, with 3,965 viewers on eight cores | Kept. The victims of a kill went on within 0.31 s, and of a freeze within 1.39 s |
| `edge` and `quorum` with `--web` | Kept |
| `restless` with `--web` | **Two retries of one web player came early.** [Its record cannot show an edge's call](bugs/web-record-lacks-calls.md). One is explained so, and the other is not traced |

## The first pass

It used `--scale 0.2 --seed 41207`, and began at 5d30f335.

| Run | Program | Cores |
|---|---|---|
| A | 5d30f335 | One or two each |
| B | With a first attempt at the fix below | The same |
| C | With the fix, which became c1002d0c | Two each |
| D | The same | Three scenarios at a time on the same five |
| E | The same | Five |
| F | 0.6.0 | Five |
| G, H | 99080b4b | Five, and four |

We stopped A and B, each with three scenarios under way, to try a fix.

| Failure | Cause |
|---|---|
| `admission` in A and B, and with it `retry` and `start` | **The product**, and now fixed: [a young cluster refused everyone for eight seconds](bugs/young-cluster-refuses-for-eight-seconds.md). One core is also too few for a scenario. The `retry` are those refused players, and the `start` were on one core, both by inference |
| `admission` in C, G and H | **The product**: [the budget still refuses a crowd on few cores](bugs/budget-charges-fixed-work-to-viewers.md). A few in `zone-cut` were `no_slot` as the zone returned |
| `tls-cuts` and `zone-cut` in C | **The product, on too few cores**: [victims wait for handshakes, and scatter](bugs/slow-handshakes-scatter-victims.md) |
| The same in D | The five cores were full when the rate and the starts broke. One seek was refused as the zone returned, which is [known](tests-made-strict-again.md) |
| `rate` in `zone-severed` | As in the last check |
| `full-edges` | **The product**, and harmless: [three viewers were handed back](bugs/merged-viewers-are-handed-back.md) |
| `no-buffer` | **The audit**, which [took a seek's hold for a stall](changed-tests-audit.md). The mended judge passes the same record |
| `burst` in D | **Our mistake.** It must run alone, and two other scenarios helped to fill its cores |
| `reconnect` in G | Calls to the waiting filled the cores for half a second. Eleven players had no frame 300 ms after their admission, and asked the same edge again. Every start was in time |

**The late start in `tls-cuts`**, of [619 ms](last-check.md#the-audit) earlier, showed twice: 857 ms on two cores, and 817 ms on five that were full. Like that one, each began while the victims were shaking hands.
With four or five cores to itself the slowest start took 185 ms in both runs, and 196 ms with 0.6.0. So it needs full cores. We did not measure whether the edge's or the player's side of the handshake waits.

## Every scenario

Figures count violations, by the audit's names. Brackets give the load generator's worst lag in milliseconds.

| Scenario | Last check | First pass |
|---|---|---|
| `stream` | Kept (56) | D: Kept (41) |
| `edge` | Kept (35) | D: Kept (56) |
| `stream-cuts` | Kept (49) | D: Kept (54) |
| `edge-cuts` | Kept (115) | D: Kept (111) |
| `stalls` | **1 resume** (25) | C: Kept (29) |
| `early-stall` | Kept (21) | D: Kept (36) |
| `compound` | Kept (29) | C: **23 admission** (52) |
| `tls` | Kept (13) | D: Kept (68) |
| `tls-cuts` | Kept (38) | C: **179 resume, 1 start, 2 stampede** (89). D: **12 rate, 1 start** (220). E: Kept (16). F: Kept (54) |
| `restless` | Kept (27) | C: Kept (61) |
| `no-buffer` | Kept (74) | D: **1 resume** (35) |
| `capacity` | Kept (48) | C: Kept (15) |
| `full-edges` | Kept (19) | D: **3 handed back** (11) |
| `store` | Kept (39) | A: Kept (21) |
| `five-replicas` | Kept (37) | A: Kept (17) |
| `store-cuts` | Kept (42) | C: Kept (16) |
| `full-disk` | Kept (20) | A: **319 admission** (29). C: Kept (23) |
| `power` | Kept (36) | A: **753 admission** (24). C: Kept (40) |
| `quorum` | Kept (48) | A: Kept (19) |
| `devices` | Kept (55) | A: Kept (27) |
| `control` | Kept (118) | D: Kept (42) |
| `old-control` | Kept (70) | D: Kept (51) |
| `clocks` | Kept (123) | C: Kept (38) |
| `resume` | Kept (39) | A: **19 retry, 263 admission** (80). C: Kept (92) |
| `expired-standbys` | Kept (48) | C: **43 admission** (44) |
| `clients` | Kept (60) | C: Kept (16) |
| `early-companion` | Kept (92) | D: Kept (23) |
| `overload` | Kept (59) | D: Kept (37) |
| `rewinds` | Kept (72) | D: Kept (42) |
| `overload-faults` | Kept (65) | C: Kept (32) |
| `reserve` | Kept (40) | C: Kept (13) |
| `shedding` | Kept (35) | C: Kept (16) |
| `letting-go` | Kept (39) | D: Kept (14) |
| `letting-go-unsaved` | **1 shedding** (32) | C: Kept (16) |
| `tickets` | Kept (40) | A: **94 admission** (32). B: **85 admission** (96). C: Kept (45) |
| `restore` | Kept (52) | A: **1,251 admission** (16). B: Kept (25) |
| `erasure` | Kept (65) | A: **829 admission, 5 start** (70). B: **145 admission** (46). C: Kept (37) |
| `damaged-replica` | Kept (28) | A: **741 admission** (17). C: Kept (28) |
| `shards` | Kept (55) | A: **251 admission** (92). C: Kept (47) |
| `stranded` | Kept (44) | C: Kept (20) |
| `just-stranded` | Kept (52) | C: Kept (32) |
| `link-cuts` | Kept (53) | C: Kept (20) |
| `drains` | Kept (88) | D: Kept (31) |
| `damaged-lecture` | **1 cap** (43) | D: Kept (29) |
| `zone` | Kept (83) | D: Kept (72) |
| `zone-cut` | Kept (16) | C: **90 admission, 3 rate, 276 resume, 1 stampede, 7 start** (144). D: **1 start, 1 admission** (114) |
| `zone-and-nodes` | Kept (62) | D: Kept (76) |
| `zone-severed` | **2 rate** (71) | C: **34 admission, 6 rate** (65). D: Kept (42) |
| `burst` | Kept (27) | D: **6,067 admission, 535 rate, 665 start, 117 reconnect** (164). G: **1,659 admission, 11 reconnect** (90). H: **16,462 admission** (117) |

## Sick nodes and overload

Earlier testers (models) wrote these scripts for faults of 0.6.0. They are not in this repository. Our copies differ only in their set-up, which now founds the store, begins the library and allows an open etcd.
Each had four cores, and the last had eight. The first four ran in pairs on the same cores. No control was run.

| Fault | At 8b048f88 | At 99080b4b |
|---|---|---|
| An edge stalls for 300 to 550 ms about every 3 s | Named. 392 of its 574 viewers lost the rate in the first 30 s, and none later | Right twice, with 386 and 355 |
| An edge stalls for 900 ms every 8 s | Named, and empty from its third stall | The same |
| A stream server stalls for 450 to 700 ms about every 3 s | Named and emptied. No violation, and no edge was blamed | Right, but see below |
| A replica takes 450 ms for each sync | Named in status. No violation | Right twice |
| An edge with 1,476 streams of one server stalls for 550 ms | It lost no server. **291 students lost a promise**: 456 violations of the rate, and 5 of the start | The same, with 298 |
| Other programs take most of both edges' cores for 10 s | 2,051 were fed 20 s later, and 2,016 before. **Meanwhile** there were 8,057 violations of the rate, 59 of the start and one of resuming, which we did not trace | 2,050 and 2,016, with 9,680, 60 and none |
| One of three full zones of one core each dies for 20 s | **37 of 2,559 viewers had a late start**, where the script allows 2%. None lost the rate. The fault showed in two runs of three at 0.6.0, so one run proves little | Not run |

At 99080b4b we tried the first four all at once, for two minutes, which filled one of their cores. The two longer ones were then short of processor time, and refused newcomers.
The stream server's alert became pending only 69 s after its stalls began, against 11 s in the last check.

## Wrong guesses

- We expected the audit's own set-up to be stale, as places, messages and sick nodes had all changed. Only two of its checks were.
- We took a scenario of this size to need two cores. With TLS it needs four.
- Cores that several scenarios share served better than two for each: the budget then refused nobody in 63 runs without TLS, `burst` aside.
