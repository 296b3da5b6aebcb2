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
