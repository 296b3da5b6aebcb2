# A restore left an erased student's places on a disk that had missed the erasure

**State:** fixed
**Cost:** as for [lost-shard-undoes-erasure](lost-shard-undoes-erasure.md)

Found by an independent tester (a model). Two disks were lost, and the third had been away during an `erase`. A later backup held the erasure, and the places stayed readable after its restore.

**Cause.** A backup's erasure was written as a restored record, which any live save outranks.

**Fix.** An erasure that this very store made is put back as it was. `restore` first reads the student's records. If it would delete a place that may have been saved since the loss,
as through an edge of 3915fcf, it is written as a restored one and the report names the student.

Our first version trusted the store's identity alone, and erased another platform's student where the ids had to be renamed. An existing test caught that.

**Tests.** `GoneBackInTime.ABackupsErasureDeletesWhatTheOldDisksHoldAndKeepsWhatFollowedIt` and `Restoring.ALostErasureDeletesNoSaveThatMayBeLater`.
