# A restore took Watched, and a first save, from a student who had come back after an erasure

**State:** fixed

Found by an independent tester (a model), on a real cluster. The store had lost the erasure, and the restore wrote it again.

**Cause.** Play had no date, so all of it went with any row. A player that does not date its press had the generation 0.

**Fix.** Each run, and Watched, has the generation of the row that played it, which is the date of its press. A start counts as that press.

**Tests.** `Rows.AnErasureThatComesLateTakesOnlyThePlayFromBeforeIt`, `Saving.AStartIsThePressOfAPlayerThatDatesNone`.
