# Changed tests, three arguments and the promises

Checked by an independent reviewer (a model), who wrote none of the changes between 3915fcf and fe8a7c3. The check read each changed line of an
existing test, and the lines added inside one. Verdicts come from reading, unless they say that something was run. The web tests were not run.

## Tests that had become weaker

Each is strict again and passes, unless its row says otherwise.

| Test | What had changed | Verdict |
|---|---|---|
| `Replication.OneFaultyReplicaCausesNoPause` | Its disks became twice as fast, and its limit 1 ms lower | The old limit was wrong: it was below two messages and two syncs. The faster disks were not needed. It now runs with both, each at exactly that sum |
| `Issuers.*` | They lost an edge that runs through a restore, a backup's count, an idle edge's claim, a restart of the second issuer's edge, and the freeze of a lone shard | No cause. All are back |
| `Identity.ASpareThatOutlivesTheStore…` | It restarted its client | No need. It now asks a running client and a restarted one |
| `Operations.AnAgreedLayoutOutlivesAVotersDisk` | Its layout evicts the dead replica, and no longer a live one | The old test demanded a shard with no quorum, and fails today. Its case is back: the number goes to no other layout, and the agreed one wins when the replica returns |
| `tests/model/ledger.cpp` | It passed over an offer of a place that nobody wrote, and a write under a ticket that nobody took | Both are faults again, the second unless a foreign ticket was planted |
| `Http.TimesOutAndIgnoresAReplyToAClientThatHasGone` | It was split, and its client resets the connection | Sound, as TCP cannot tell a close from half a close. A new test has the orderly close |
| `tests/audit/upgrade.py` | It always named an issuer, so nothing upgraded the default config | `--no-issuer` does. It passed from 3915fcf to fe8a7c3 |
| `tests/model/run --deep` | Two complete searches became `bitstate`, which may skip states | Only memory called for that. Both are complete again. Run by themselves, they found nothing in 115 and 144 million states |
| `Trunks.ABottleneckShowsOnTheLargestFlowAlone` | Removed | **Not restored.** Its input is also one edge's slow way, so its demand was wrong. But its case is real, and [got worse](bugs/longer-route-closes-edge.md#what-it-cost): 252 early rate violations in `stream-link`, from 0. No test shows that on a stream server |

## Tests that are as strict

| Test | What changed | Verdict |
|---|---|---|
| The other `Trunks.*` | New paths, and a tolerance of 60 ms for 35 | They follow the stream server's own tolerance. Both old cases of no bottleneck remain, for 20 s in place of 1 s |
| The other three of `Identity` | One starts the silent shard, and two restart the client | The old ones demanded leaving a store on a silence, [which lost saves](bugs/edges-defect-to-empty-store.md). See the promises below |
| `Saving.ASaveThatIsAnsweredWithATicket…`, `FakeStore` | Replaced by its opposite. The fake calls the replicas' own `accepted` | The old one asserted K5. Its last two assertions remain |
| Two revivals in `Operations` | They pass `--accept-loss` | A sound fix added the step. They still read every key |
| The rest of `Operations`, `OldData`, `StoreProcesses` | Counts and layout numbers. A lone ticket is restored as an empty record | Still exact. No ticket or place comes back |
| `read_many`, `benchmarks/store/driver.cpp` | They ignore a restored record's epoch | Restores give new epochs. Viewing, sequence and place are still checked |
| `DamagedDisk.*`, `RocksDiskTest`, `SimulatedDisk` | They call `reopen` | The disk's interface changed. The damage and the allowed loss did not |
| `Erasure.*`, `RetentionPeriod.*`, `Platform.*`, `RealEtcd.*`, `LectureSiteTest.*`, `CachedLibraryTest.*` | Helpers moved, or arguments were added | The same assertions |
| `StoreCommands.AnotherIssuers…` | Its first step is reversed | It asserted a bug. The old places are now checked under `none` |
| `ownership.pml`, and the quick part of `tests/model/run` | Proposals, foreign tickets, and one planted bug moved to liveness | It follows the code, with the same bounds. Every planted bug must still be found |
| `Membership.KeepsItsDirector…`, `ControlPlane` | The key holds an address too. Edges report that they reach every shard | Still an exact match. The fixture has no store |
| `web/test/browser/place.test.ts`, `watching.test.ts` | They look at an offer for 1.2 s before answering. `watching` clicks again if asked again | A sound fix added the wait. The loop has no bound of its own, but `place` still demands that one `play()` is enough |
| `web/test/renditions.test.ts` | One dial after 700 ms of silence, in place of any number within 3 s | Stricter, though that dial may now come later in the run |
| The simulated page and network | Handshakes queue and are throttled, and the page reports what is in sight | Harsher. `open` waits longer only if the session is not ready after 50 ms |
| `faults.test.ts`, `reading.test.ts` | `void player.play()` | They still do not wait for it |
| `test_a_large_file_goes_in_parts` | Its 40 MB are real frames | The same size, faults and comparison |
| The fuzz targets, `World`, `scripts/hosts/merge.py` | Input in pieces, optional ways, `--partial` | More invariants, the same defaults, and `gaps_in` still reports a missing part |

## Arguments

| Claim | Verdict |
|---|---|
| [K9](bugs/K9.md): no rule mends a crash | Holds, if one faulty replica must cost nothing and any one disk may be old. It says nothing of an orderly restart, whose sound fix had not been tried |
| [K5](bugs/K5.md): no bug remains | No promise breaks, but the symptom is only rarer. In a simulated store with one replica that lacked the rival's ticket and one frozen, a save under the passed ticket was stored and read back. The test's fake store is one replica, and cannot show that |
| [K10](bugs/k10-no-start-without-bucket.md): a kept copy opens no closed lecture | Holds for an edge that starts: it keeps no copy, and judges each play by its own catalogue. An edge that has been running without the bucket still goes by its last catalogue, and a restarted stream server now serves it |
| [K4](bugs/known-K4.md)'s control | It passes only because `replace` refuses, as a run showed, so it no longer reads a place. No test had saves that only one survivor holds. `Operations.SurvivorsWithSoundDisksLoseNothing…` now does, and `DamagedDisk.ABadFirstBlockOfATableCostsOnlyItself` has the damage of `--salvage` |

## Promises

`docs/promises.md` did not change in that range. These statements became weaker, and none concerns a lost place or a wrong frame.

| Page | Now says | Verdict |
|---|---|---|
| `admission.md` | Others *lose* the rate on an unstated link, where they *may* before. One viewer on another link keeps an edge from judging its own | **Weakened to match a regression.** The second has no test, and is not a known issue |
| `admission.md` | After a rush, the newer half are let go at once | **Weaker** than the promise that viewers go only when no other node has room |
| `store.md` | After a disaster, edges need a restart if an old shard's addresses stay silent | Availability given for right answers. The changelog says so |
| `store.md` | `replace` needs `--accept-loss` after a survivor's restart | The same |
| `positions.md` | A restore that renames students leaves out the backup's erasures | A new limit, which the command reports |
| `security.md`, `protocol.md` | In a flood, newcomers may be refused. A client that does not read is limited sooner | Bounds that fixes added. Playing viewers are promised as much as before |
| `player.md` | A slow decoder skips frames | An open bug, with a test and a known issue |

## From fe8a7c3 to bfe5eee

Checked by another independent reviewer (a model), who wrote none of these changes. Verdicts come from reading, unless they say that something was run.
No browser test, audit or `spin` search was run. The tests that this check added have had no second reader.

| Test | What changed | Verdict |
|---|---|---|
| The 10-slot seeds, without the two-device students | They were left out because seeds failed | They are back since. **It was weaker, and hid a bug.** With them, seeds 629 and 779 of 0 to 799 stall another viewer's screen for 1.3 and 2.4 s. `KnownBug.AReserveOfOneSlotLetsAScreenStall` now shows it. [K30](bugs/K30.md) is only partly mended |
| The same, with 2 newcomers | There were 4 | No need. The 4 are back, and pass 0 to 799 and CI's seeds |
| `KnownBug.ARushOnAnUnstatedLink…` | It moved to a server's link, and allowed broken starts and resumes | The move is sound, as the old case now passes. The rest had no cause: only the rate may break again, and that passes |
| The promise checker, and `docs/promises.md` | A brief failure that held up a recovery counts from its end | Sound, though it widens the written excuse: the window does span the recovery from that failure, and too many frames stay a violation. It takes any fault of up to 3 s, where the manual says a cut. `Failure.ThatHeldUpARecovery…` now tests its bounds |
| "on 5 Mbit/s slides sharpen…" | An exact link for Chromium's throttle | The old link was not 5 Mbit/s, and the assertions are the same. **But it is gentler:** the page's clock waits for each message, so a player that is slow to take one goes unnoticed |
| `web/headless/student.ts` | It paints only for `onShown` | The audit judges what it did before. **But** the painter now moves the place at a pause, and the audit does not see that. `viewing.test.ts` does |
| `tests/model/ledger.cpp` | `superseded` and `admitted` count as offers | Sound. Both name the place, and a write must still have been played after the save that it displaces |
| `ownership.pml`, the web tests' fake edge | `replaces` | They follow the edge, with the same bounds and one more planted bug. `--deep` has not run with it |
| `Saving.ATicketTellsTheTime…` | It allows 66 ms | Sound. An earlier epoch still fails, and its cases are minutes apart |
| `scenarios.test.ts` | A missing hold is 0 ms | Sound. Only one new line expects 0 |
| `Actions.AFullBufferHalts…` | A booking comes first | As strict |
| `GoneBackInTime`, the storm, `Multicast`, `BenchLibrary`, `ControlPlane`, `Proxy` | Fixtures gained a time, a mode or a setting | The same limits and draws |
| Former `KnownBug` tests of `Stranded`, `Restarts`, `Margins`, `Overload` and the web player, `DamagedDisk.*`, `CoursePlatform.*` | They demand the mended behaviour | As strict, or stricter |
| Seed 346 of `random-faults.test.ts` | Nothing | The judge is wrong, as a replay showed. The page froze with frames up to 1015 in its buffer, before 1013 was due, and the screen had not stalled. It alone failed of 0 to 1999. The judge now excuses a frame only if it had reached the page when the page froze, before it was due, and no recovery followed. The seed is in every run |
| [A backup with no issuer](bugs/no-issuer-backup-goes-to-other-platform.md) | Its script ends at the refusal | The fix is sound: it refuses before it writes. Its test was weaker than the script, with no lost store, no viewer and no `--issuer none`. `StoreCommands.ABackupWithNoIssuerStaysApart…` has them, and passes. It writes the old backup itself |

| Claim | Verdict |
|---|---|
| Launch tokens' countersignatures | Sound. One covers the signer's id and all claims, cannot pass for a token's own signature, and counts only from the node's newest key of that audience, which cannot be retired. The header and the last part of such a token go unchecked, and grant nothing |
| A restored save yields to a player's higher epoch | The 16 bits guard against a mix-up, and are no secret. A wrong ticket passes once in 65,536, and no model has the step |
| [K9](bugs/K9.md)'s handover | This check was wrong to pass it. It missed a peer that sleeps through the next run, by which [saves were lost](bugs/stale-heir-loses-saves.md). The handover is taken out |
| [A place that was never heard of](bugs/paused-in-outage-loses-place.md), [a save from before the upgrade](bugs/pre-upgrade-save-beats-backup.md), [an empty folder](bugs/ready-on-empty-folder.md) | They hold: each has two histories that look the same. The first assumes that no clock orders saves |
| [K2](bugs/K2.md)'s rest | Holds for today's record only. A record with its save's time would narrow it, at the cost of a new format |
| [K23](bugs/K23.md): a burst of 25 frames | Holds, as 262 − 238 is 24 |
| [K17](bugs/K17.md), [K19](bugs/K19.md) | Failed attempts of one run each, and no proofs. They are rightly open |
| K30's four wrong tests | The reasons for `renditions`, `ADeafServer` and the refused seek hold. Those for `ABadLink` and `HoldsReleaseNight…` show that the old limits were no promise, but the new ones are fitted to today's results, and are not as strict |
| [K13](bugs/K13.md) | The mended cause is real. That it was the audit's is unproven |
| `Trunks.ABottleneckShowsOnTheLargestFlowAlone` | Still not back. `KnownBug.ARushOnAnUnstatedLink…` now shows the harm on a stream server |

## From bfe5eee to 65d9a07

Checked by three independent testers (models), who wrote none of these changes. Verdicts come from reading, unless they say that something was run.

| Test | What changed | Verdict |
|---|---|---|
| `OrderlyStop.*`, and the storm with orderly stops | Removed | Rightly, with the handover that they guarded |
| `faults.test.ts` | It waits for one more painted frame | As strict on what is painted. It gives up only a race |
| The scripts `load-excuses-unsaved` and `status-silent-without-store` | Copies also cut the stream servers off | As strict. Both were run: they pass here and fail on 3915fcf. Under the originals' cut, saves now go on |
| `Shortage.ASteepRushOnAnEdgesUnstatedLink…` | It became the `KnownBug`, and the server's case passes | **Looser, and the old test was not wrong.** It is the price of [not closing a healthy node](bugs/delay-in-rush-closes-edge.md) |
| `RoomWithALongerRoute.RefusesForAMoment…` | Reversed | Rightly, and stricter |
| The `KnownBug` tests of slides, passes and a reserve of one slot | Narrower cases | Rightly. The mended cases must now pass, and the ten-slot seeds have their two-device students back. No test pins the stall by a full buffer |
| `Admitting.APassIsRenewedWhileItsViewerPlays` | The first connection closes | As strict |
| `Restarts.ADrainOnTheDiskOutlivesNoUndrain…` | Replaced | **Looser, and only partly rightly.** It hid [a bug](bugs/undrain-forgotten-after-a-day.md), which now has a test |
| `Directors.ThatWereCutOff…` | Renamed | It proved less than before. It now also demands that the edge gets the new map |
| The fixtures of `Proxy` and `ControlPlane` | New parameters | The same defaults and draws |

## From 65d9a07 to 74d8e3d

Checked by three more independent testers (models), in the same way.

| Test | What changed | Verdict |
|---|---|---|
| The tests of `restore`, and their `play` | They write signed tickets, and use the real writer | As strict, or rightly looser. The moved `WentBack` test no longer checks the report's text |
| The promise checker | It counts a save up to 1 s ahead of the screen, if the viewer was let go while waiting for a stream | Rightly looser |
| The judge of `random-faults.test.ts` | It excuses a frame that had arrived, and was not yet due, when the page froze | Rightly looser. Run over 600 seeds, it excuses only 346. With the gate taken out, both judges fail the same 10 |
| "a link's moment is used once" | It removes the element and puts it back | As strict |
| `player.md` | In a frame outside Chromium, Play alone is no consent | Rightly narrowed |
| Five tests of the library | One expects a further request, and others moved or gained steps | Two stricter, two as strict, and one rightly changed |

Not checked: the argument that K20's rest cannot be mended in the web player, the tests changed since 74d8e3d, and all but one of the store's arguments that no fix is possible.

## What the C++ player reports to the checker

Checked by a developer (a model) who wrote neither change, against the promises.

| Commit | What changed | Verdict |
|---|---|---|
| 87e2d23 | A booking ends a victim's wait for frames | The old report was wrong: the screen played on, and no frame was owed yet. But the new one let a stall of any length pass if the buffer ran out within 3 s of the failure. [Mended](bugs/checker-excused-by-players-reports.md) |
| db823c7 | The old speed, played while a faster one waits, is reported as a change of speed | Looser. It gave the first frame 920 ms, and the answer any time. [Mended](bugs/checker-excused-by-players-reports.md) |

## The audit

Changed by a developer (a model) after a run with `--scale 0.6 --seed 51001` had failed on them.

| Check | Why it was wrong | Now |
|---|---|---|
| `edge_full` needs a full edge | An edge that misses a stream server [says `edge_full` for a lack of slots](bugs/edge-with-one-server-stays-in-use.md). Five scenarios had 64 such refusals, all while a server was down and at least 87% of the slots were taken. As `no_slot` they would have passed | It also passes if both hold: slots are as short as `no_slot` needs, and a server was down in the last 1.5 s. `test_refusals.py` fails either alone. The five records pass this check |
| `stalls` stopped the director at second 14 | The cluster fills until 13 and has settled at 17. Two crowded edges handed 74 viewers over at 14.01 and 14.38. A handover has 1.5 s of notice, so these were offered before the stall began | That stall is at second 23, between the other two. Its length, the load and the checks are the same. The same seed was then kept |

Checked by a developer (a model) who wrote none of these changes, by reading. The failed run's records were not judged again.

| Change | Verdict |
|---|---|
| `edge_full` for a lack of slots | Rightly looser. The old check went against [the protocol](../docs/protocol.md#refusals), where `edge_full` includes "no stream server with room" in reach. The new one needs the same shortage as `no_slot`, so nobody may be refused where they could not be before. It takes a cut between one edge and one server as a reason for every edge |
| `stalls` | As strict for a settled cluster. The old one blamed the stall for any handover within 3 s, while the filling cluster was still making its own. The moved stall names no edge, so it excuses no rate window. No stall now meets a cluster that is still filling |
| The waking edge's `KnownBug` became `DeafEdge.OneThatWakesReportsNoQuorumThatIsGone` | Stricter. The faults, the load and the seed are the same, and it also checks the invariants |

The answer itself is honest by the protocol, and the promises ask only for a timely refusal with a time to retry. Its `short_of` still names what is short. Against 3915fcf's `no_slot` it has a cost while a dead server is in the map and slots are short. A refused player asks the other edges of its route, which takes handshakes, and is told within 470 ms instead of after one answer. In return an edge that is cut off from a server no longer keeps students from free slots.

Two more changed later, after the same run. The verdicts above do not cover them.

| Check | Why it was wrong | Now |
|---|---|---|
| A stampede in `overload-faults`, from 29 streams to 45 | Sixteen streams left the killed server, and the next crash, 12 s later, sent them back to it. The judge counted each on both servers in between | It tells a server's lives apart, as the check of caps already did. The record passes with 29 to 29. A doctored one fails if the server never came back |
| The silent companion of `clients` joined the class at second 10 | The class's edge was crowded, and had offered or received viewers on all four of its streams. Such a stream is held steady for 5 s more and takes nobody, as in 3915fcf. So the companion got a stream of its own, which no promise forbids | It joins at second 20, and the scenario lasts 10 s longer. It must still get onto a shared stream. The same seed was then kept |

Unchanged: `no-buffer` also failed with "missed the class". The fullest stream had 449 of 1,800 when it was chosen, and the fault must hit a quarter.
The class was spread evenly over four edges, with a tenth of it out of step. That fault broke no promise, but it was smaller than the scenario demands.

## From e3c0f0e to ba0b446

Checked by an independent reviewer (a model), who wrote none of these changes. Verdicts come from reading, unless they say that something was run.
No browser test or `spin` search was run. 5e11f42 and d0bb6b2 had their reader above.

| Test | What changed | Verdict |
|---|---|---|
| The audit's stampede | A stream that returns to a server counts once | The old count was wrong. Only a server's return parts the spans, and two servers that feed a stream at once still count twice. The failed record was not judged again |
| The audit's silent companion | It joins at second 20 | Rightly, with the same demands. But nobody now joins while edges hand viewers over. See the runs below |
| `tabs.test.ts` | With storage denied, Back must sign out, where it had to keep the sign-in | Rightly reversed, as the old demand [showed one student's page to the next](bugs/back-without-storage-shows-last-student.md). It now uses the real cache, and a student whom storage names must stay |
| `frames.test.ts`, `launch.test.ts`, `place.test.ts`, `reading.test.ts` | Shared set-up, and three more skips with `TEST_BROWSER=firefox` | The same assertions. CI does not set that, and skips none |
| `renditions.test.ts` | Its edge sends a lead-in one step later, so a second request can overtake it | Run with the old timing, every older test still passes. Only the new "a play straight after a paused seek…" needs the change, and the tester's script shows its gain on a real edge |
| Ingest's two former `KnownBug` tests | Hidden frames name their codec, and a second take must be refused | Stricter, for VP8 and for a plain join. A join that another program has copied is still lost, and has its own `KnownBug` |
| `tests/model` | The rule for an offer that was taken up, and more memory | It follows the edge, with the same bounds and planted bugs. The model lacks the read before a third ticket, and only `--deep` plants the new bug. Planted in the real writer and run, that bug fails both random `Ownership` tests |
| `Admitting.*`, `Relays.*`, `Requests.*` | Shared set-up | The same steps and limits |
| The new `KnownBug` tests | | Each matches its bug, and fails once that is mended. The two of slides were run without their triggers, and then kept the rate. The two of a late admission took 621 and 552 ms. "two clicks through a cover…" would also pass if one click were enough |

The old `clients` looked like a regression. With `--scale 0.6 --seed 51001`, 3915fcf kept it in three runs of three, and the build from before these changes failed it in two of two.
But the audit starts its load at a fixed time after the nodes are ready, and so at about the same point of the director's one-second round. Ten runs of 9 s shifted that start by 0 to 0.9 s.
3915fcf then filled its edges unevenly in five of five, and moved 110 to 228 of the class. The newer build did so in three of five, and moved 84 to 275. The code of placement is the same in both.
So the uneven fill is not new. Those short runs had no companion, and why the builds differ with no shift was not traced.

## From ba0b446 to e8b2903

Checked by an independent reviewer (a model), who wrote none of these changes, and ran the five new tests.

| Test | What changed | Verdict |
|---|---|---|
| `AwkwardRecordingTest.CaptionsStayInStepWhenATrimFallsWithinTheFirstCue` | `TrimmedCaptions.StayInStepInMatroska` replaces it, with key frames 2 s apart where they were 1 s | Stricter. It has the same three codecs, times and cut on a key frame, and now compares the whole file |
| The other four of `TrimmedCaptions` | New | Sound. `StayInStepInMp4` expects a cue of 1 s to last 3 s, and `ffprobe` confirms that the trimmed file's own table says so. The test of several edits checks the warning and that a track is kept, not its times |
