# A replica whose disk hung said that it served

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). With one disk hung and another replica dead, no save was acknowledged, yet `status` exited 0, the replica
was ready, and an edge that could not save was not drained.

**Cause.** Only a disk *error* changed the replica's phase.

**Fix.** A replica already gives its disk a chore each second, which waits behind every write. If one is not done after two more seconds, it reports
`disk failed` until it is. It keeps its incarnation: a hang loses nothing, and a new start would need both peers.

**Test.** `OneFault.AReplicaWhoseDiskHangsSaysSoAndNeedsNoCatchUpAfterwards`, which failed before. The script exits 0, also with `--edge` and `--control`.
