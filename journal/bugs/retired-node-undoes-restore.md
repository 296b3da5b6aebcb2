# A retired node that was seated again undid a restore

**State:** fixed
**Cost:** a restore into the backup's own store writes twice for each missing position

Found by an independent tester (a model). A node was replaced, its shard later lost every disk and was restored, and `replace` then seated the node again with its old folder. Places went back, and an erased student returned.

**Cause.** The node kept the live records of its earlier seat, and any live record outranks a restored one.

**Fix.** A node that takes a new seat discards all its positions, in the step that saves the layout. The shard counts it as an empty disk anyway.

A member's own old disk did the same. So a store's own backup now puts a save back as it was, if its ticket tells its time.

**What is left.** A save of an earlier release, or one that was itself restored, still comes back as a restored one. An earlier release's could not be told from a save made since, and would hold off a later backup of its day.
An old disk of a member outranks it until `restore` is run again, and that mends it only by [K2](K2.md)'s rule.

**What failed.** For an hour we put an earlier release's save back as it was, if it was from before the backup's day. That made [an earlier backup win](opening-makes-earlier-backup-win.md) with no old disk at all, so it was undone.
Putting every live save back as it was fails likewise. Nor can the returning disk be emptied, as it may have the only copy of saves from after the backup.

**Tests.** `Restoring.ARetiredNodeThatIsSeatedAgainUndoesNothing` and `Restoring.AnOldDiskThatReturnsAfterwardsUndoesNothing`. `KnownBug.AnOldDiskOutranksAnEarlierReleasesSaveThatWasRestored` shows the rest.

**In 0.5.0.** A restored record keeps its revision, so it outranks old disks as it did before the loss. `RestoringOldRecords.AnOldDiskDoesNotOutrankAnEarlierReleasesSaveThatWasRestored`.
