# A restore undid an erasure whose shard had lost all three disks

**State:** fixed with two or more shards
**Cost:** `restore` first reads the whole store. Each shard holds every erasure, and each `erase` deletes every shard's `damaged/` folders

Found by an independent tester (a model). A backup was made, a student was erased, her shard lost every disk, and the backup was restored. Her place was back, with no warning.

**Cause.** An erasure was kept only in its student's shard, and was lost with it like any write since the backup.

**Fix.** `erase` gives each other shard a copy, which erases nothing. `restore` first puts back the erasures and copies that are missing.
We had rejected this because one shard's outage would stop every erasure. It need not: the erasure stands, and [the command fails](erase-succeeds-without-copies.md).

**What is left.** With one shard no fix is possible, as no byte of the erasure is left. The store is then a new one, for which the manual says to erase again.
An earlier release's erasures have no copies until the next `erase` of that student or the next `restore`.

**Tests.** `Restoring.AnErasureOutlivesEveryDiskOfItsShard`, which was the expected failure, and the three after it.
