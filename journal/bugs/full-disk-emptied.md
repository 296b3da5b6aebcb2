# A replica whose full disk was cleared served with nothing on it

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). A disk filled, and its files were deleted while the node ran. The replica said
"serving, caught up in 0.0 s", and after the same on a second one, 40 of 40 places were gone.

**Cause.** After an error the next write reopened the folder, whatever it held. That write was the replica's state from memory, so
the empty disk got cursors which said that it held everything.

**Fix.** A disk fails every write after an error, until `Disk::reopen`. `LayoutKeeper::reopen` then loads its state from that disk,
keeps only the layout that it had heard of, and saves nothing in between. Comparing the seal before and after was the other idea. It would
have been a second way to decide what a disk holds, where a start already has one.

**Tests.** `CatchUp.AFullDiskThatIsClearedUnderARunningReplicaIsRefilledBeforeItServes` failed before the fix.
`RocksDiskTest.AFolderThatWasClearedAfterAnErrorReopensAsAnEmptyOne` uses the new call, so it could not be run without it. The tests that
let a write heal the disk now call `reopen`. The script exits 0, also with `--wal`, `--one-disk` and `--control`.
