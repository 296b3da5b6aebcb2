# A restore deleted a lecture whose removal had been undone

**State:** fixed
**Cost:** removed lectures stay for another week after a restore

An independent tester (a model) found it. The backup was from between a removal and its undo, and the studio deleted the lecture 3 s after the restore.

**Cause.** The week ran from the date in the description.

**Fix.** Each generation begins the week again, and the undo works until the sweep marks the lecture. See [the design](../deleting-needs-proof.md).

**Test.** `SweepTest.ARestoreGivesAnotherWeekToUndoARemoval`.
