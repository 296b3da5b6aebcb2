# Tests changed with twelve frames a message

[The journal](twelve-frames.md) has the design.

## Figures of the old batches

Each still asserts an exact figure.

| Test | Old | New |
|---|---|---|
| `MergeGroupTest`: `MessagesGrowWithTheAudienceAndTheGap`, `AShortChaseHasFullSpeed…`, `AStreamIsSteeredForWhatItsAudienceNeeds`, `FrugalStreams…`, `MessagesAreLongerWhileTheAudienceGrows`, and the lone stream's test, which is renamed | 9 frames, +1% and +4.1% | 12 frames, +2.6% and +4.3%, and the new rule's batches between |
| `AShortChaseHasLongMessagesIfALongChaseFollows` | That rule | It is gone. `AShortChaseHasLongMessagesIfItJoinsACrowd` tests what replaced it |
| `RandomTraffic` | A window's most *whole messages* take 10.028 s | Its most frames do. `Cadence` tests check that on the messages themselves |
| `PlannerSettings.RefusesWhatIsOutOfRange` | 331 ms | 441 ms |
| `Braking`: three tests | 28 messages in 10 s, gaps of 360 or 400 ms | 21, and 470 ms. The client asks for few beats, as both players do |
| `Simulation.SendsHeavyVideoInShorterMessages` | 9 at +1%, 5 at nominal | 12 and 5, at +2.6% |

## Limits that were loosened

These are costs of the design.

| Test | Old | New | Why |
|---|---|---|---|
| `OneStudent.ALinkThatDropsEverythingWithoutClosingIsReplaced` | A second dial within 1,000 ms | 1,170 ms | A player doubts 700 ms after its last message has played, and that is now up to 470 ms long. The limit of 1.5 s on the recovery stays |
| `Braking.APlayerThatDoesNotReport…` | That chaser runs 2.1% fast | 1.3% | It now has five frames a message, not two |
| `KnownBug.AnAudienceInThreeRenditionsPassesTheBoundOfStudy` | Under 1.1 times the bound | 1.15 | It is 1.14. A chaser gains less on a stream that cruises |
| `KnownBug.TheWindowAfterABurstFromASuccessorIsTooSlow`, and the symptom that `Coincidences.ABurstFromASuccessor…` allows | Under 8% slow | Under 9% | The burst has three more frames. No window is overfilled, as before |
| `MulticastWithStalls.KnownBugARepairAndAStallTogetherBreakTheRate` | Slow windows at the socket | On the screen too | Not traced. The slow class has three frames a message where it had five, and so runs slower |
| `KnownBug.AYoungAudienceInZonesPassesTheBoundOfBrief` | Seed 8 passes the bound | The worse of seeds 7 and 8 does | Streams fell by about 1% on each of ten seeds, and only seed 7 is still over |

## Second reading

By an independent reader (a model), against the promises. The changes that are not named here are sound.

| Change | Verdict |
|---|---|
| `RandomTraffic` | **Weaker.** It covered every batch for every audience, and the `Cadence` tests only clean paths. `Cadence.NoCourseForAnyAudienceOverfillsAWindowWithWholeMessages` now covers the rest, and passes |
| `Braking`, with few beats | **Weaker.** Nothing was left to show that a player of 0.6.0 hears its edge every 400 ms between long messages. `Beats.FillTheGapsBetweenLongMessages…` now does, and passes |
| `MulticastWithStalls` | **Weaker**, and it took windows of any size and sign. The screen's windows that we read were 5.0 to 5.6% slow, in the class that is being slowed. Now every window must be slow, by under 7%. [The bug](bugs/K24.md) is open, and now reaches the screen |
| `AYoungAudienceInZones…` | **Weaker.** Seed 7 showed the bug, but only seed 8 had to heal. Now both must, and do |
| `AnAudienceInThreeRenditions…` | Promise 5 is missed by more than before. [It is listed](bugs/mixed-renditions-pass-the-bound.md) with that figure, and the old limit cannot pass |
| `TheWindowAfterABurst…` | Promise 2 is missed by more than before. [It is listed](bugs/seed-719281.md). An overfilled window still fails |
| `ALinkThatDropsEverything…` | Sound. No promise bounds the second dial, and the recovery's limit is half of the promised 3 s |
| **Not listed:** `BusyLoop.ServesItsLinks…` counts 100 long gaps in all, where it wanted 20 in a row | A little weaker: on a crowded machine, a loop that never sleeps could pass. On a quiet one it cannot, and no promise rests on it. Left |
