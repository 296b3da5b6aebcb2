# In a quiet store an erased id stayed in the files

**State:** fixed
**Cost:** speed: a replica compacts the keys that it gives to a new shard, and all its files after a restart that interrupts a purge. Format: the key `\xff/purge`

**Found by** an independent tester (a model). A student's keys moved to a new shard and were erased there. After 35 days the old shard's tables still held the id.

**Cause.** Keys that had moved, and a purge that a restart interrupted, were left to RocksDB's weekly compaction. RocksDB looks for that only after a flush, which a quiet store does not reach.

**Fix.** Keys that move away are purged as erased ones are. A key on the disk says that a purge is due, so it survives a restart. And a replica flushes once an hour,
for what retention deletes and what earlier releases left.

**Tests.** `Purging.AStudentWhoMovesToAnotherShardLeavesNoTrace` and `Purging.GoesOnAfterARestart` failed before. `Purging.AQuietDiskStillFlushesWhichIsWhenOldFilesAreCompacted` needs
a new argument, so it could not be run before. It shows the flushes. That a week-old file is then compacted is RocksDB's part, and no test shows it. The script and its control exit 0.
