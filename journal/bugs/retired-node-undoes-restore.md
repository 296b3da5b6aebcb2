# A retired node that was seated again undid a restore

**State:** fixed for a retired node
**Cost:** a restore into the backup's own store writes twice for each missing position

Found by an independent tester (a model). A node was replaced, its shard later lost every disk and was restored, and `replace` then seated the node again with its old folder. Places went back, and an erased student returned.

**Cause.** The node kept the live records of its earlier seat, and any live record outranks a restored one.

**Fix.** A node that takes a new seat discards all its positions, in the step that saves the layout. The shard counts it as an empty disk anyway.

A member's own old disk did the same. So a store's own backup now puts a save back as it was, if its ticket tells its time, or if an earlier release made it before the backup's day.

That has a price with retention, where opening a lecture [moves such a save's day](opened-lecture-keeps-pre-upgrade-place.md). If that falls between the restores of two backups, the later one's place is left out, and `restore` says so.
The old disk set a place back in silence, which was worse.

**What is left.** An earlier release's save of the backup's own day, or a save that was itself restored, still comes back as a restored one. An old disk of a member outranks it until `restore` is run again, and that mends it only by [K2](K2.md)'s rule.

We tried putting every live save back as it was. That mended the expected failure, and broke `Restoring.AnEarlierReleasesSaveThatWasRestoredKeepsNoLaterBackupOut`: the save could have been made since the loss, so a later backup of that day was left out.
Nor can the returning disk be emptied, as it may have the only copy of saves from after the backup.

**Tests.** `Restoring.ARetiredNodeThatIsSeatedAgainUndoesNothing` and `Restoring.AnOldDiskThatReturnsAfterwardsUndoesNothing`, with the one after it. `KnownBug.AnOldDiskOutranksAnEarlierReleasesSaveThatWasRestored` shows the rest.
