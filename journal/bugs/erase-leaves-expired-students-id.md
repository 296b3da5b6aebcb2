# `erase` rewrote no file for a student whose places had expired

**State:** fixed
**Cost:** every erasure compacts its slot, even if the student had nothing stored

Found by an independent tester (a model). Her id stayed in each replica's files.

**Cause.** Files were rewritten only if the erasure itself deleted a record.

**Fix.** Every erasure that is news to a disk has its slot rewritten.

**Test.** `ErasureOnDisk.LeavesNoTraceOfAStudentWhosePlacesHadExpired`, and with three real replicas and the command, `StoreProcesses.AnErasureLeavesNoTraceOfAStudentWhosePlacesHadExpired`. Both fail without the fix. The tester's script makes her place expire by a jump of the clocks, which [no longer does that](brief-clock-jump-deletes-untouched-places.md).
