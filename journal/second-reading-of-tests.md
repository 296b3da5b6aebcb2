# A second reading of the tests that changed since 0.6.0

An independent reader (a model) compared each changed or deleted assertion with the authors' lists, `changed-tests-*.md`. The verdicts come from reading, and the authors' figures were not measured again.
A listed change that is not named here is as strict, or went with its mechanism.

## Weaker

| Test | What it lost | Now |
|---|---|---|
| `WentBack.ItDoesSoThoughEveryClockIsNowSlow` | The order | [A regression](bugs/old-rank-beats-slow-clocks.md), with a `KnownBug` test. The old assertions are back for a player that returns no rank |
| `AfterALossTheViewingThatHadOvertakenAPlaceDoesSoAgain` | Players of 0.6.0 | The same file names it |
| The races' order, and the storm's rule for pushing out | The order under lag, crossing saves and wrong clocks. About 30% of the races were judged for loss alone, until edges waited for the store's clock | [A regression that the design accepts](bugs/one-write-can-misorder-places.md) |
| The four tests of `OrderlyStop` | Two of three replicas serving after an orderly restart | [A regression that a wrong answer forced](bugs/K44-restart-beside-dead-replica-stops-saving.md). Their successor is as strict on safety |
| `ASecondLateSaveDoesNotPassFor…` | A replaced viewing's later save, at another frame, was listed only after a ticket | It is listed at once, so the student may be offered a place that they have passed. The manual says so |
| `Ownership.OwesNothingToTheTicketsOfAnotherRecord` | Made-up numbers from a player. `rank` and `stamp` now order saves as `epoch` did | `Saving.AnAbsurdRankOrStamp…` has the plainest case. No race draws one |
| The number of races | 1,500 from 2,400. **Not listed:** under the sanitizers, 300 | Left |
| `TwoDevicesThatStartTogether…` | **Not listed:** its edges now meet the replicas first, so the time limit no longer covers an edge's first save | Left. It is stricter on writes |
| `Merging.IsAssociative…`, `Formats.ValuesMerge…` | Three records with an erasure or a cap among them | By design. Pairs must still agree after one exchange |
| `ADeadChannelGetsTheOthersVoice`, `AChannelMayDie…` | WAV with exact zeros as an input | Stricter on warnings |
| `KnownBug.CollapsedEdges…` | It searches 36 seeds, from three | Sound for a test that expects a bug |

## Sound, though they look weaker

| Test | Why |
|---|---|
| `OldData.ABackupRestoresWhole` | The direct write stood for a disk of the lost store, which no longer can join. A backup is the way in that is left, and it is now tested for every format |
| `WentBack.OneReplicasRestartCostsNoNewRank` | The extra save comes before the restart, which must still change nothing |
| `LastCalls.ATokenThatNeverExpires…` | It guarded an overflow. A token lasts 400 days at most, which is checked before that sum |
| The restores that pass `--trust-clocks` or `--without-ledger` | Their results are unchanged, and other tests require the question |
| `rewinds_with_slow_replicas` | The shortage has the length that the test names. Its limits are unchanged |
| The storm's planted bugs | Their recorded seeds are only where each search begins. The symptoms are unchanged |
| `KnownBug.WithNoDirectorAPass…`, `KnownBug.AnEdgeWhoseLinkCollapses…` | They became ordinary tests. A copy may get frames for a moment, as with a director |
| The simulator charges no link for data on a refused connection | TCP sends none. It made `GoingBack` pass with unchanged limits, so [its reason](bugs/choked-link-gets-no-verdict.md) was read too, and holds. At first a link whose dial was accepted late stayed free, which is mended |

## The manual

`promises.md` keeps its five promises and their limits. A place of under 30 s of play is now pushed out sooner, and any other later.
`positions.md` promises less in two ways, and says so. It lists three new cases of a wrong order. And a late save is harmless until 16 further places have left, where it was for 30 days.

## Found on the way

- `StoreCommands.WithNoNoteOfTheLedger…` emptied every disk and founded no store.
- [A restore that asked about clocks left used links open](bugs/question-leaves-links-open.md).

## With renewals, memory, pieces and messages of twelve frames

Another independent reader (a model) read every changed assertion from `119022c1` to `cf60423a`. The first five rows are what the longer messages cost.

| Test | Change | Verdict |
|---|---|---|
| `KnownBug.AnAudienceInThreeRenditions…` | The bound may be passed by 15%, from 10% | **Weaker.** A like trace needs [4% more streams](bugs/mixed-renditions-pass-the-bound.md) than before, and 3% more in one rendition |
| `Coincidences.ABurstFromASuccessor…`, and its known bug | A window may be under 9% slow, from under 8% | **Weaker.** [The bug](bugs/seed-719281.md) has grown. Too many frames still fail |
| `MulticastWithStalls.KnownBug…` | The rate may break on the screen too | **Weaker.** [The bug](bugs/K24.md) may now be seen. Its control still allows no violation |
| `OneStudent.ALinkThatDropsEverything…` | The second dial comes within 1,170 ms, from 1,000 | **Weaker.** A silent edge is noticed later. The limit on the recovery is unchanged |
| `Braking.*` | Gaps of 470 ms, from 360 and 400. A chaser that does not report runs 1.3% fast, from 2.1% | **Weaker** by design, and such players merge more slowly. `Beats.ComeEvery400Ms…` keeps the old gap for players that do not ask for few beats |
| The planner's random traffic | A window is judged by its most frames, and not by its most whole messages | Went with its mechanism. `Cadence` now keeps that rule, and the simulations' checker judges the result |
| `KnownBug.AYoungAudienceInZones…` | The worse of two seeds must show the bug | Sound for a test that expects a bug. The upper limit now holds for both |
| `MergeGroupTest.*`, `SendsHeavyVideoInShorterMessages` | New batches and drifts, with the old tolerances | As strict. The case of a short chase before a long one went with its rule |
| The storm's two planted bugs for places | New recorded seeds | Sound. They are only where each search begins |
| The races' rule for pushing out | A place may stay out once the rule has put it out, and the highest rank is spared behind a glance | Sound for the new rule. The excuse outlasts a place's return at the same frame, so a second, wrong eviction there would pass |
| The races' wrong clocks and replaced places, `rows.pml`, the seeds' weathers, `hosts_test.sh` | Excuses removed, or checks added | Stricter |
| `bad_copies_test`, `closed_captions_test`, `test_studio.py` | Helpers moved, or given a parameter | As strict |
