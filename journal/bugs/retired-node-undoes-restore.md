# A retired node that was seated again undid a restore

**State:** fixed
**Cost:** none

Found by an independent tester (a model). A node was replaced, its shard later lost every disk and was restored, and `replace` then seated the node again with its old folder. Places went back, and an erased student returned.

**Cause.** The node kept the live records of its earlier seat, and any live record outranks a restored one.

**Fix.** A node that takes a new seat discards all its positions, in the step that saves the layout. The shard counts it as an empty disk anyway.

**What is left.** A member's own disk from before the loss, put back after the restore, still outranks what was restored. Running `restore` again mends that, as for any store that has gone back.

**Tests.** `Restoring.ARetiredNodeThatIsSeatedAgainUndoesNothing`. `KnownBug.AnOldDiskThatReturnsAfterARestoreOutranksIt` shows the rest.
