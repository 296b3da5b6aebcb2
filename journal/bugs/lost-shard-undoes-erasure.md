# A restore undoes an erasure whose shard has lost all three disks

**State:** open
**Cost:** none

Found by an independent tester (a model). A backup was made, a student was erased, her shard lost every disk, and the backup was restored. Her place was back, with no warning.

**Cause.** An erasure is kept only in its student's shard, and is lost with it like any write since the backup. The manual told operators to erase again only after restoring into a new store. It now names this case too.

**No fix was built.** With one shard none is possible, as no byte of the erasure is left. With several, `erase` could keep a copy in each, for `restore` to read first.
It would then either need every shard, so that one shard's outage stops every erasure, or promise nothing more than now.

**Test.** `KnownBug.ARestoreUndoesAnErasureWhoseShardHasLostEveryDisk` is expected to fail.
