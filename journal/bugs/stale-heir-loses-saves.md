# The handover at an orderly stop could lose acknowledged saves

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. A replica stopped in order, and both peers copied its votes. One peer then missed its restart. After a later crash with an empty disk, that peer vouched for votes that it had never seen.

**Cause.** A peer took the next incarnation that *it* heard for the successor of the one that had left. The author's storms and an independent reading of the argument had both missed it.

**Fix.** The handover is taken out. That also ends `new-retention-stops-restart`, a stall that only the handover made possible. [The second try](K44-restart-beside-dead-replica-stops-saving.md) lets at most one peer be the heir of a stop.

**Test.** `FiveReplicas.AShardWithADeadReplicaSavesOnWhenASecondRestartsUnlessItHasOnlyThree` holds that one peer is not enough. `StoreCommands.AnEmptyDiskIsNotFilledFromOnePeerThatMissedItsLastRun` has the tester's steps on real processes, with a freeze for the cut. The script and its control exit 0.

[Heirs are now gone](isolated-heir-serves-old-layout.md), and their tests with them.
