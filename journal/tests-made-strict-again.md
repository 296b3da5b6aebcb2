# Tests made strict again

What became of [tests that were made easier](changed-tests-0.5.0.md), and of [reviewers' objections](reviews-of-changed-tests.md).
The real runs were on a machine with a load of 55 to 130, and the audit's at a scale of 0.2.

| Test | Now | Outcome |
|---|---|---|
| `frames.test.ts` aimed missed clicks again | It clicks once, and passed three whole runs, and nine more of the tests with offers | It hid [a bug](bugs/offers-move-play.md), now fixed |
| No launch changed process | `isolated.test.ts` launches three times in a Chromium that Playwright does not drive. The frame must have its own process, play, save, and resume at the exact frame | Passed ten runs of ten. The studio's launches still keep one process |
| The planted bugs left the sanitized run | They are back | One call in the storm made a host, which draws its clock, and drew a seed in another argument. GCC and Clang evaluate those in opposite orders. Seven of eight seeds had other fingerprints under Clang, and now none has. All 19 are now caught at their recorded seeds in both builds, in 9 to 41 s each under the sanitizers. A seed that goes stale costs about 25 times as long there, so record the one that the test prints |
| No token expired under a standby | The audit's `expired-standbys`. At least five victims must go on within 3 s, and the rest back off | Kept, in one run |
| Only `zone` checked for refusals as a zone returns | All four scenarios with zones do | `zone-cut` **failed one run of two**: see below. `zone-and-nodes` was kept. `zone-severed` refused nobody at the return, but broke the rate and refused one viewer after the cut, [as it has before](last-check-0.5.0.md) |
| The audit counts two zones' slots as room | Unchanged | That is [the reserve](../docs/zones.md#the-reserve). With a zone down it is every live slot, and the row above covers the return |
| `outage.py` had eight edges | Four again | With 6,000 viewers on six cores, the last played after 6.4 s with four, and 8.4 s with eight, in one run each. **Both miss the limit of 3.2 s**, as [eight cores do](crowds.md#an-outage-of-everything). Four were not tried with 20,000 |
| `Nemesis::spare` strikes fewer edges | Unchanged. `PartialMap.VictimsFindAnEdgeThatThePageDoesNotListYet` kills or freezes the page's only edge, at eight moments | Passes. It has victims, and no newcomers |
| Seed 909171's test was deleted | `patience.txt`, for both players, has its refusal, its slow admission and its save | With the fix taken out, the C++ player closes the link and sends no save, as in the seed |
| Floods of seeks ran with nothing to lend | `FloodingALink.BorrowsAtMostHalf…` | The worst flood takes 18% of the link, for a limit of 29.5%. Unchecked it takes 36% |
| `saved_again_ms` left out slow saves | The report's `last_slow_save_ms` leaves out none, and decides `zones_test.cpp` and `musts.py` | The simulations pass. The real runs of `benchmarks/zones` were not repeated |
| `NamedHeirs…` lost its limit | The limit is back, as an expected failure | [It fails](bugs/heirs-change-often.md) |
| `Zones.TheLastOnePlaysOn…` checked no promise | It checks all | Passes |
| A launch could list its lecture twice | Once | Passes |
| The generator's stops were spread | A simulated class leaves together | [It does not show the real burst](bugs/K78-crowd-leaves-at-once.md) |
| `ALoneEdge.Explains…` ran two moments, and `Coincidences` took any slow window | Five moments, and only the burst's windows, under 8% | Pass |
| `spin` lost liveness and foreign tickets | Unchanged | `Ownership.GoesOnlyToADeviceThatPlaysAndALoneOneGetsIt` and `…OwesNothingToTheTicketsOfAnotherRecord` try both, by seeds and not exhaustively |
| Browsers pause only after a first save | Unchanged | Only `saving.test.ts` pauses before the ticket, in simulated time |

## A refusal as a zone returned

In one run of `zone-cut`, a resume got `no_slot` 2.1 s after the cut ended. The slots in use had gone from 186 to 207 as the zone came back, and were then 195, where two zones have 200.
Probably the zone's old streams and its viewers' handovers filled the reserve's limit. That is not traced. The same run refused twelve requests while the zone was away, so it had next to no room. The check stays.

## Going back in a disaster

Disaster seeds judged only frames and positions. Now each viewer who goes back needs both a shard that may have had no quorum just then, and the failure of a node that served them.

The checker's own rule failed 17 of the first 440 runs. The four victims that we traced were rightly sent back. It looks for a failure only in the last 3 s once a player has left its stream, and after a power cut victims wait longer. `convoy load` has that rule too, so it can count a late recovery as a violation of order as well.
So here the failure may be as old as the viewer's outage. Two runs of about 1,200 still failed: those victims were waiting for a stream to pass, for which the checker keeps no outage. So the failure may also date from when they got their last stream server.
Where the checker has forgotten those servers, the store alone is judged. Two of 12,800 fresh seeds showed the need for these last rules, again with true victims.

A planted player that goes back at every interruption, and at every failed save, is caught in 22 of 40 runs for the quorum and in 16 for the servers. No other check of those runs noticed it.
Two subtler ones passed all of 160 runs: a player that ignores an edge's explanation, and an edge that blames the store for any failed save. The store is given 5 s to catch up after each fault, which excuses much of a disaster. The unruly devices are not judged.

## Not made stricter

- `may_be_slowness` still retries. Those tests judge positions on the real clock, and would fail on a slow machine.
- `convoy load` still excuses a student who is never acknowledged after two replicas' faults, as `--fault` gives no end.
- One save of 48 may fail on a slow shard, and gathered saves have 800 ms. The [reasons](changed-tests-0.5.0.md) hold.
- Nothing was done about the failures [by chance](failures-by-chance.md), the means in `LongRoute` and `SimulatorOfEdges`, or the guards that skip tests on older systems.
- The reviewers' other objections stand.
