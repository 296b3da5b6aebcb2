# An erased id stayed for good in `damaged/`

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). The id stayed if the student's keys moved to another shard after a salvage, or if the salvage came after the erasure.

**Cause.** The folder was deleted only when an erasure was news to that disk.

**Fix.** It is also deleted when a change of layout discards any key, and whenever a database that knows of an erasure is opened or salvaged.

**Tests.** `Purging.ASalvageKeepsNoDamagedFileFromBeforeAnErasure` failed before. `DamagedDisk.DamagedFilesGoWhenStudentsLeaveForAnotherShard` was written with its fix.
The script exits 0, also with `--found-by-erase` and `--control`.
