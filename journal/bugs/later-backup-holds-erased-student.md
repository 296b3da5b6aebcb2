# A backup made after `erase` held the student

**State:** fixed
**Cost:** a backup or a move holds one slot in memory

Found by an independent tester (a model). With one replica cut off from its peers, 10 to 15 of 20 backups held an erased student, or an expired place in place of the new one.

**Cause.** `BulkReader` merged two replicas' raw pages.

**Fix.** It holds a page until its slot is read, and applies that slot's erasures. An expired record gives way to one that has not expired.

**Tests.** `Erasure.LeavesNothingForABackupThatALaggingReplicaHelpsToGive` and `SavedAfterExpiry.ABackupHasTheNewPlaceThoughALaggingReplicaHoldsTheOld` fail without the fix.
The first passed without it as first written, so it now puts the lagging replica's records back by hand. The script and its control exit 0. So they do with `--expired`.
