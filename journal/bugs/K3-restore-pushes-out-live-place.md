# A restore deleted a place that both the store and its backup held

**State:** fixed
**Cost:** none

Found by an independent tester (a model). Old disks had 4000, 3000, 2000 and 1000, and the backup had gone on from 4000 to 5000. The restore kept 4000 and deleted 1000.

**Cause.** The oldest place made room.

**Fix.** In a store that has gone back, a place that both lists have stays, since nobody has gone on from it. Any other that goes [is named](restore-drops-places-silently.md).

**Tests.** `Restoring.PushesOutNoPlaceThatTheStoreAndTheBackupBothHold`. Under the name `PushesOutALivePlaceOnlyIfItsOwnGoesOnTop` it asserted the bug.
