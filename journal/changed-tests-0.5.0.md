# Changed tests in 0.5.0

Judged by reading, by someone who wrote none of the changes. Only the rows on the scripts were also run. The figures for seeds are the authors', and were not measured again.

| Test | Change | As strict? | Does the reason hold? |
|---|---|---|---|
| `LongRoute.FarSeeks…` | Under 15 misplaced viewers in one run became a mean under 15 in three | Looser for one run, which may now reach 44. The same limit for the mean, and every other assertion runs three times | Yes. Seeds 1 to 6 gave 12, 17, 12, 2, 3, 16 in 0.4.0 and 17, 10, 6, 6, 6, 3 now, so nothing got worse. The seeds are consecutive, and the one that failed stays. 0.4.0's mean was 13.7, so new draws can still fail it |
| `Nemesis::spare`, `page_lists` | An edge that the page's map lacks no longer counts as a survivor | **Narrower.** No limit changed, but fewer edges are struck, short of a disaster | Yes, as the weather must leave a usable edge. But the case that was taken out, in which the page lists only a dead edge while a newer one lives, has no test of its own. The nearest is the known issue of the only listed edge that is deaf |
| `Nemesis`, replicas | Two of five may fail or lose their disks | The same for three replicas, and harsher for five. Three are now drawn in only a quarter of the runs | Yes |
| `OneFault.AShardThatAnswersSlowly…` | All 48 saves succeed became: none is given up early, and at most one fails | **Weaker by one save** | Yes. A round trip of 400 ms and two syncs of 350 ms pass the deadline. Of 1,000 starting moments, 15 lost a save in 0.4.0 and 13 now. Giving up early still fails it |
| `OneFault::abandon` | The command is 2 ms away | Yes. No assertion changed | Yes |
| The distant shard; a dead replica and a restart | Known bugs became ordinary tests | Stricter | Yes |
| `leaveOffAt`, in `frames.test.ts` and `place.test.ts` | Waits for a first save before it pauses | Its callers assert more: the whole list of places. In `place.test.ts` it is an easier workload, as a pause straight after Play is no longer tried | Yes. A viewing that is paused before its ticket arrives is kept second, as the manual now says, and `saving.test.ts` asserts both places for that case |
| `browser/dashboard.test.ts` | Signs in by the form, and stops three replicas in place of two | Yes, with two more tests | Yes: tokens left the address, and five replicas outlast two failures |
| `dashboard.test.ts` | The quiet cluster has a stream server | Stricter: one with none up must not be fine | Yes |
| `.clang-tidy` | `bugprone-exception-escape` ignores `length_error` and `bad_alloc` | **Weaker**, for the whole tree | For the two small vectors, yes. The option is wider than its reason, but hides only failures to allocate or to size a container |
| `ALectureClosesWhileTheLogLags…` | A known bug became a test in which the cluster tells the node | Stricter, with the bucket test of the whole path | Yes. The store's answers alone cannot show the edit |
| Two harmless edits; a closing that is logged late | Known bugs became ordinary tests, checked at every scan | Stricter | Yes |
| `AnOlderAnswerUndoesNoChange…` | An older answer never wins, and the node complains | Stricter on lag. The last assertion is reversed | Yes, by design |
| The two tests of a restored library | A restore counts from its generation | **Weaker.** A closed description that is put back by hand leaves the lecture open until `lectures restored` | Yes: such a restore looks like lag. The changelog gives the step, and `status` reports it |
| `ThrottledRereads…` | Rereads 200 lectures that are known to lag | Yes for throttling. It no longer covers a change that nothing announces | Yes |
| `AStartDuringALongLag…`, `AnOlderAnswerBringsNoRemovedLectureBack` | One scan in place of 30; a read at every scan | Stricter, though the log now names the edition | Yes |
| The two tests of a removal that fails | Each write fails in turn; the deciding PUT fails in place of the DELETE | Stricter | Yes |
| `test_a_closing_is_in_force…` | The log lags too, with no waiting and a restart | Stricter: it asks the edge, and not only `status` | Yes |
| The two `test_nodes_await_…` | Read editions in place of closings | Yes | Yes |
| `AFirstFrameThatMissesThePlayersDeadline…` | A known bug became an ordinary test | Not read | |
| `may_be_slowness`, in the real clusters' harness | Also retries on `slow_stream_server` | **A little weaker**: a briefly silent stream server is now retried in release builds | Yes. The late first frame changed its name, and these tests judge positions |
| The audit's causes of refusal | Judged as `edge_full`, or for a victim as `no_slot` | Yes. A victim is still excused only while capacity is missing | Yes |
| `interface.test.ts`, the catalogue | Waits for "Can’t reach" | Yes, as the message must come and go | Yes |
| `launch.test.ts`, storage | A further case, `late` | Stricter | Yes |
| The tests of asking, gestures, covers and "Save it here" | Deleted, with their rule | Not comparable. Their successors assert the whole list of places, which is stricter on loss. The successors in `places.test.ts` were judged by their names | Yes |
| "no order of presses…" | 20 seeds in place of 40, with a new rule | A stricter rule, but **half the seeds**, and the guard that places really changed hands is gone | For the rule, yes. No reason is given for the seeds |
| `saving.test.ts`, `failures.test.ts` | A superseded viewing saves into its own place | Yes. They assert both places, and that it claims nothing | Yes |
| `random-faults.test.ts` | A superseded viewing's place must be stored too | Stricter | Yes |
| `retries.test.ts` | `claimPlace` provokes the save | Yes | Yes |
| `watching.test.ts`, the second device | No "Save it here" | Yes, for the new rule | Yes |
| `.ci/run`, `test.sh`, `scripts/steps.sh` | Shared steps, some side by side | Every step of 0.4.0 still runs, with the same seeds and filters, but for the next two rows | Run: 24 planted failures (first, middle or last step; last command, earlier command, pipe or signal; 2 or 32 cores) each failed the whole, and so did a planted finding for each of the four linters |
| `scripts/tidy.py` | Reads only the files that git lists, and remembers passes | **Weaker.** Two generated files are left out, which is harmless. In a checkout that is entered through a symbolic link it reads no file, and passes | Run: a broken file failed by the real path, and passed by the link with "0 of 0 sources" |
| `tests/model/run` | The checks of liveness and foreign tickets are gone | **Weaker** as a search. `ownership_test` is said to cover both, which was not checked | Not judged |

Afterwards, "no order of presses" got its 40 seeds and its guard back, and `scripts/tidy.py` was mended for a checkout behind a link.

## The store's tests

A second tester, also a model, read these. The resume checker, the verdict, `status`, the lockstep tests, the planted bugs and most tests of saving are as strict or stricter. These are weaker:

| Test | What it lost |
|---|---|
| `AfterALossTheViewingThatHadOvertakenAPlaceDoesSoAgain` | After a loss of data, a player that sends another student's epoch can reorder its own student's places. It loses none |
| The model for `spin` | Its check of liveness, and foreign tickets. `ownership_test` covers both in the production code |
| The seeded test of erasures after a loss | 100 seeds in place of 300. It has 300 again |
| `Failure.FramesWaitForTheAcknowledgement` | Its viewer now saves once first, since a first save takes two rounds |

## With the speed work, the studio and the students' pages

Testers (models) who had not written the changes found the others as strict as before. These are weaker, or were not checked.

| Test | Change | Verdict |
|---|---|---|
| `Unstated.StopsAdmissionsBeforeEarlierViewersNotice`, now `Overstated.*` | A link's rate is no longer inferred. On an edge's link, early viewers now lose the rate, saves and order | Weaker. A `KnownBug` shows the rest |
| Three `KnownBug` tests of unstated links | Deleted with the mechanism | One new test stands for them |
| `Coincidences.ABurstFromASuccessor…` | Allows any slow window, which the checker used to excuse. The window grew from 5.2% to 7.1% slow | Weaker. It has a `KnownBug` twin |
| `Replicas.FailingOneAfterAnother…DelayNoSave` | Its 50 ms hold only with no gathering. A twin allows 800 ms with it | Weaker, by design |
| "a moment to start at belongs to one lecture" | Waits for the first save before it pauses | Same assertions. `Saving.OnlyASaveThatNobodyWaitsForIsGathered` guards what it found |
| The `OneStudent` fixture, and two tests of steering | Keep the lead of 170 ms, which is no longer the default | Was weaker. Both tests of steering and three of the fixture have the default again. Six keep 170 ms as `OneTimedStudent`, with cause: they assert exact positions, which a stream that runs 1% fast passes by up to five frames |
| Two `Braking` tests | The longest gap is one message: 360 ms, from 205 | As strict, by reading. A message takes 356 ms where it took 200, so the slack is 4 ms where it was 5 |
| `AClassSwitchesUpOnlyAsFarAsItsKeyFramesFit` | Any of the first ten must have switched, not the first | Was weaker, as one switch was enough. Five of the ten must now switch, and seven do |
| `AChaserStopsBatchingInTimeToTurnAtFullSpeed` | Replaced with its mechanism | Was weaker: nothing held short chases to full speed, and [they lost it](failures-by-chance.md). `AShortChaseHasFullSpeed…` now does. A long chaser still repays a pair after its merge, by design |
| `Ownership.PlantedBugsLoseAPlace` | Searches on past a planted bug's other symptoms, and still requires a loss | As strict, by reading. The same 2,000 seeds must show a lost place for each bug |
| `Calm/Stalls…EdgeFrozen600`, and the herd on 32 edges | Allow 10% more room, from 5%, and 128 handovers, from 96 | Weaker. The old limits are `KnownBug` tests |
| Seeds 481, 4721, 5572 and 5871 | Must show their late starts, and nothing else | Open bugs |

## With the pacer, downloads and viewing figures

Models that wrote none of these changes judged them.

| Test | Change | Verdict |
|---|---|---|
| `Overstated.*` | Forbids rewinds, early viewers' outages, and violations of order and resume. Counts `cut_short` in place of `let_go_for` | Stricter, and the reason holds: the shed are now detached. But "some were shed" no longer checks for which shortage, and a slow reader would satisfy it |
| `KnownBug.EdgesSlowerThanStatedBreakMoreThanTheRate` | Deleted | **Weaker in part.** Two of its three assertions are now in `Overstated`. Newcomers' late starts remain, and `Overstated` allows any number. They need a `KnownBug` test again |
| `ASeekThatAFullLinkRefuses…` | Became `ASeekTakesNothingFromTheReserveOfALink` | As strict. The seek is now admitted, and a newcomer's refusal must still name the link |
| The paused viewer, the reserve of one slot, three classes | Known bugs became ordinary tests | Stricter, with the same workloads and limits. The class on moving video has no least number served, so refusing all would pass |
| `Calm/Stalls`; the herd on 32 edges | Limits are back at 5% and 96 | Stricter |
| A short freeze | A known bug, of over 5% with any of 16 seeds, became a mean of at most 3% with eight | Sound, as the old rises of 2.3 to 11.4% fail it. But **looser than the known bug's limit** for one seed, which may now pass 5%. The worst is 4.5% |
| `KnownBug.AHerdOnYoungEdges…` | Deleted | The reason holds: its limit moved to the ordinary test, as its comment asked. **Narrower:** it tried up to eight seeds, three were measured after the fix, and one is tested |
| `sender_test` | Rewritten for the pacer, with three new tests | As strict on order and pace. But frames grew from 9,400 to 9,950 bytes because headers no longer count. That reason is **unproven for small frames** |
| `kKnownBugs` | Deleted | Stricter: no seed may have a problem. The fixes also have tests that depend on no seed |
| `ALateAdmission.*` | Known bugs became ordinary tests. The helper also takes a rival's standing request | Stricter, with the same timings. Keeping that request is the fix, and the rival still needs its whole time to answer |
| "a faster speed that is granted after the resume…" | Expects no second booking | As strict. The second one was the bug, its absence is asserted, and the outcome is unchanged |
| `saving.test.ts` | Passes `Infinity` to `onAdmitted` | As strict. No assertion changed |
| "a damaged file stalls…" | The limit of frame 3975 became 3999, and the pictures so far are checked | Looser by 24 sound frames, but as strict on the promise. Each frame has its own checksum, the damaged one must not show, and pixels and order are now checked at the stall |
| `launch.test.ts`, `studio.test.ts` | Chromium keeps frames in the page's process | No assertion changed, and the reason is plausible. But **an easier workload:** these launches no longer change process, as they do in a student's browser. `frames.test.ts` still has isolated frames, with no launch |
| The tests' platform | Ignores a message whose sender has gone | As strict. The exception was the test's own |
| Two tests in `test_bucket.py` | Ignore listings of `viewings/` and `figures/`. One waits for the studio's sweep | The reason holds: they are the studio's timed requests. The first is stricter, as they no longer count as the nodes' listings. The second keeps its exact set of other requests |
| `SimulatorOfEdges.Agrees…` | Means of three real and ten simulated runs, in place of one each | The same limits. Accepted |
| `NearbyViewers…` | Its seed was changed after it failed | That hid [slower merging](company.md#players-that-do-not-report). Partly mended, and it now has ten draws |
| [The generator's stops](the-end-of-a-run.md) | Spread over more time after a trace ends | It hides nothing that a promise counts. So fast a departure is no longer tried |
| `AnOldStreamGoesInRuns…`, `TenEdgesCostLittleMoreThanOne` | Nine ticks in place of eight; handovers are counted over the whole run | Looser, and judged harmless |
| `ADamagedReplicaRebuildsItself…` | Damages a table's start, not its middle | Sound. Damage in the middle is still found |

## With zones

A tester (a model) who wrote none of these read them.

| Test | Change | Verdict |
|---|---|---|
| `NamedHeirsMoveFewerStandbysThanHashedOnes` | A new test failed its guessed limit, with 6,550 against 4,000. It now compares with hashing | **Weaker** |
| The audit's `resume` | Tokens expire at 6 s, where they did at 13 | **Narrower:** it no longer covers a token that expires under a standby |
| The audit's judge | A refused seek's hold is no stall, and a retry after `ask_again` is not early | Narrow, and each has a doctored record that must fail |
| `LongRoute.FarSeeks…` | Its edges have unlike names, so that seeks still miss | As strict |
| `Restarts.UnderAClockThatIsAhead…` | Removed with its mechanism, for `Witnessing.*` | As strict |
| `test_studio.py` | Edits name a revision | As strict |
| The only listed edge is deaf | A known bug became an ordinary test | Stricter |
| `convoy sim`'s victims | They queue for no handshake, as they have standbys. A new test of a lost zone had counted 523 refusals | Not checked |
| `Timeshift.AFullBufferHalts…`, `room_test`, the store's outage after a backlog | A new rule, shared set-up, and a harder timing | Not checked |
| `random-faults.test.ts`, again | With no quorum, the frame at which a viewer was let go [needs no acknowledgement](going-on-unsaved.md) | Sound: it had demanded a rewind that the order forbids. `letting_go.txt` forbids it |
| The two tests of a full buffer | One ordinary test, of the known bug's length and for every promise | Not checked |
| `HandshakePools.TakeUrgentStepsFirst…` | Renamed, as urgent steps are now of two ranks. It checks the order of all three | Not checked |
| The scenarios' `refuses` | It names a shortage, as a full edge does. Without one, a seek is now [only declined](refusals-with-room.md). No scenario's lines changed | Not checked |

## The time until all are saved again

| Test | Change | Verdict |
|---|---|---|
| The report's `saved_again_ms` | [Leaves out](zones-on-one-machine.md#on-20-cores) waits that begin in the second of a return, and a save that is itself acknowledged within 3 s | **Narrower.** Violations are counted as before |
| `scenarios.test.ts` | Its edge admits a handover for the time that was asked | Not checked |
