# Opening a lecture made the earlier of two backups win

**State:** fixed
**Cost:** an old disk again outranks every restored save of an earlier release

An independent tester (a model) found it, in trying an earlier fix. After her shard's loss a student only opened the lecture. Two backups were restored in order, and she continued at 1000, not 50000.

**Cause.** [A fix for old disks](retired-node-undoes-restore.md) put an earlier release's save back as a live one. The opening's ticket gave it today's day, so the second restore took it for a save made since.

**Fix.** That fix is undone, as its bug needs a rarer fault.

The tester's soak with one edge of 3915fcf had also seen a lone device superseded, in two runs of four. After the undoing it did not in four, and nobody traced it.

**Test.** `Restoring.AnEarlierReleasesSaveThatWasRestoredKeepsNoLaterBackupOut` failed before. The script exits 0.
