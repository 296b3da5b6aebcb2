# The tests that changed when edges began to decide

An independent reader (a model), who wrote none of these changes, read each changed or deleted assertion. The races, storms and models are [that reader's own](strict-judges.md).

| Test | Change | Verdict |
|---|---|---|
| `Saving.EverySaveCostsOneWrite` | A save after a press or on a new connection reads first, and a takeover writes twice | **Weaker by design.** Each cost is still exact, and routine saves, pauses and victims' saves are held to one |
| `PlaceListsTest.APageSaves…` | Five writes, from four | The same cost. It counts no reads |
| `Beats.BeginSoonAfter…`, and `recover` in `Failure` | The client has saved before, or says what it played | **Narrower.** Their limits are unchanged, but a victim with no row, or an old page that sends no `played`, now reads first, and no test bounds that wait |
| `Saving.ASlowSaveIsAnswered…` | One operation and the time of the loss, for an unchanged rank | As strict |
| `Rows.AGlanceWhoseRowWasDropped…` | Deleted | **Weaker.** A glance whose row the cap took now goes on as a real place. That needs some 60 later viewings, where it needed eight |
| `Rows.AViewingWhoseRowWasDropped…` | The late save is a repeated pause, and no longer the first claim again | **Was weaker**, and hid a bug: such a claim came back at its older frame. That is mended, and `Cap.ASaveThatWasHeldUp…` holds it |
| Six tests of a lagging replica's own judgement | Deleted | Went with their mechanism. `AReplicaThatHasAnyOfTheWrites…`, `Merging.AnyThreeReplicas…` and the races cover the same faults |
| `Rows.APauseThatIsRepeatedAtAFastClock…` | Deleted | Hiding no longer goes by dates. The races check it under clock steps |
| `Rows.ALaggingReplicaDoesNotPushOut…` | The place that moved is listed above the fifth | Sound. It was saved later |
| `Merging.IsAssociative…` | Three records, now also with erasures and the cap | Stricter |
| `Runs.OfTooManyTheLongestStay`, `Rows.ANewRecordingIsNotWatched` | Replaced | Stricter: no play is dropped |
| `Rows.AGlancePushesOut…`, the bytes of a value, `Values.AnUpdate…` | The new cap and format. Updates are never sent | As strict |
| `OneStudentsQueuedSaves…` | Any order must give the quorum's record | Stricter |
| `ClockSteps.ARecordWithAPlaceThatHasJustExpired…` | The old row names its day | Sound. A row now expires by that |
| `Operations.ARestoreBringsBackALaterSave…` | It compares joined rows, and the offer | As strict |
| `Erasure.*` with a save from before the erasure | The helper reads first, and writes nothing that the edge refuses | **Narrower.** These no longer show that a replica drops such a row. `Merging.*` and the races do |
| The fuzzer of entries | It decides a save on each record | As strict |

Two tests that were loosened earlier are still so. `AfterALossTheViewing…` needs a player that returns its rank, and a replaced tab's later save is listed with no ticket.
