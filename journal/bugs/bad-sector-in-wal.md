# An unreadable write-ahead log defeated the salvage

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). With EIO on a `*.log` file, the replica exited at every start with "cannot copy file".

**Cause.** The salvage copies each log to a scratch database, with `fs::copy_file`, which throws at the first bad sector.

**Fix.** It copies 4 KiB at a time, puts zeros for what gives EIO, and counts the file as damaged.

**Test.** `DamagedDisk.AnUnreadableSectorOfTheLogCostsOnlyItsBlock`, which failed before. The test program has its own `pread` and `sendfile`
to make the sector. The script and its control exit 0.
