# Restoring an earlier backup after a later one set a student back

**State:** fixed
**Cost:** none

Found by an independent tester (a model). The store had gone back in time, and the later backup's save was of the stored viewing.

**Cause.** That save was written under the stored ticket, which is from before the snapshot. The next restore took the ticket's time for the save's.

**Fix.** A save from the store's own backup keeps its own ticket.

**Test.** `GoneBackInTime.AnEarlierBackupDoesNotUndoALaterOneOfTheStoredViewing`.
