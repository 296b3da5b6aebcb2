# A restore undid an erasure whose shard had lost all three disks

**State:** fixed
**Cost:** `restore` first reads the whole store. Each shard holds every erasure, and each `erase` deletes every shard's `damaged/` folders

Found by an independent tester (a model). A backup was made, a student was erased, her shard lost every disk, and the backup was restored. Her place was back, with no warning.

**Cause.** An erasure was kept only in its student's shard, and was lost with it like any write since the backup.

**Fix.** `erase` gives each other shard a copy, which erases nothing. `restore` first puts back the erasures and copies that are missing.
We had rejected this because one shard's outage would stop every erasure. It need not: the erasure stands, and [the command fails](erase-succeeds-without-copies.md).

An [earlier release's erasures](earlier-releases-erasure-has-no-copy.md) get their copies from the replicas.

**What is left.** With one shard no fix is possible. Take two histories with the same backup, in one of which she is then erased. In both, all three disks are lost, which is all that the store ever wrote.
The new nodes and the file have the same bytes in both, so `restore` does the same, and in the history with no erasure it must bring her back.
Only a record outside the store could tell them apart, and the store is promised to be the one place that keeps anything about a student. The same holds for a shard that is lost before it has been upgraded.
The manual says to erase again. A backup from after the erasure holds it, and keeps her out in whichever order the two are restored.

**Tests.** `Restoring.AnErasureOutlivesEveryDiskOfItsShard`, which was the expected failure, and the three after it.
`KnownBug.ARestoreUndoesAnErasureThatWasLostWithTheOnlyShard` shows the rest.

**In 0.5.0.** The [ledger](../erasure-ledger.md) is that record outside the store, and the copies are gone. `Erased.SheStaysSoWhenHerShardLosesEveryDiskAndAnOldOneReturns` runs with one shard and two.
