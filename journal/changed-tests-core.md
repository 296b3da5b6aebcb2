# Tests of the edge and of records that changed with rows

| Old | New | Why |
|---|---|---|
| `Saving.KnownBugAClosedPagesOnlySave…` | `AClosedPagesOnlySaveIsDatedByItsStamp` | The bug is mended. It also checks that a save which was held up stays second |
| `AFirstSaveCostsTwoWritesAndEachLaterOneOne` | `EverySaveCostsOneWrite` | Stricter |
| `APlaceStaysUntilItsNoteIsStored` | `APlaceStaysUntilTheOneThatContinuesItIsStored` | There are no notes |
| `ASaveIsNotLostToAListThatWasBeingMadeWithoutIt` | `ASaveIsNotLostToAViewingThatContinuedWithoutSeeingIt` | There are no reservations. The same race is now a lagging replica's |
| `ASecondLateSaveDoesNotPassForTheAnswerToTheFirstOnesTicket` | `LateSavesOfAReplacedPlaceBringNothingBack` | **A change of behaviour.** A replaced viewing whose save is later than its row, and at another frame, is now listed with no ticket. Only earlier saves bring nothing back |
| `AReplacedPlaceIsKeptAgainIfItsPlayerAsksForThat` | The same, where a save with no `stamp` no longer asks | That was for players of 0.5.0 |
| `APressThatIsDaysOldGetsATicketOnlyIf…` | `APressThatIsDaysOldSavesOnlyIf…` | `pressed_ms` has any length, and needs no ticket |
| `AfterALossTheViewingThatHadOvertakenAPlaceDoesSoAgain` | The player returns `rank` | `epoch` is no rank now. A player of 0.6.0 goes first again only on the same connection |
| Six tests of tickets in `Saving`, and four in `Companions` | The store's clocks differ by a minute, and some name the ticket by its stamp | Otherwise the claim goes first by its date, and gets no ticket |
| `APauseGoesFirstThoughItsPageAnswersNoTicket`, `APauseWithNoTicketCountsFrom…` | The first claim has no quorum | It would go first by itself, and the pause would prove nothing |
| `Failure.ASupersededViewerOwesNoAnswerAndGoesOn` | The phone answers no ticket | It gets none |
| `Failure.ASaveThatIsMerelySlowRewindsNobody` | One write of 1,800 ms | It was two of 900 |
| Four tests in `Saving` that put a list into the store | They put the same place there as a row | The format |
| `Merging.IsAssociativeCommutativeAndIdempotent` | The same for records from which nothing was removed. `ReplicasAgreeAfterOneExchangeWhateverWasRemoved` has the rest | A row that was dropped and comes back may or may not keep its old rank |
| `Updates.AdvanceOnlyAPlaceThatIsListed…`, `Values.ARecordWithOnePlaceHas56Bytes` | `Rows.ASaveMovesOnlyItsOwnRowAndNeverBack`, `…Has82Bytes` | An update now adds its row |
| `PlaceListsTest.LeavesOutWhatIsNotPermittedOrNotKnown` | `…AndNamesWhatIsNotKnown` | The answer has `unknown` |
