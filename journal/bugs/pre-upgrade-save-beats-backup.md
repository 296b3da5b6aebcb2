# A restore keeps an earlier release's save of the backup's own day

**State:** fixed
**Cost:** the backup's place is left out, and `restore` says so. It is still in the file

Found by an independent tester (a model). A student saved under 3915fcf, the disks were copied, the cluster was upgraded, she saved again, and a backup was made, all on one day.
The copy was put back, and the restore kept the older place.

**Cause.** A save of 3915fcf tells only its day. Take a second history: the copy is put back together with 3915fcf, as after a failed upgrade, and she saves that afternoon. The cluster is then upgraded
again. The store and the backup have the same bytes as in the first, and here the stored save is the later. No clock or mark that this release writes is in the copy. So the store's stays, as in [K2](K2.md).

An independent check (a model) agreed for the records, and named two things outside them. The operator knows whether 3915fcf ran after the backup, so an option that says so would be sound. It was not built, as it mends nothing by default.
RocksDB's files carry times, but a compaction renews those.

The manual said that such saves rank below all others. That holds only among backups, and it now says so. Restoring into an empty store gives the backup's places.

**Test.** `KnownBug.ARestoreLeavesOutASaveIfTheStoresOwnMayBeFromAfterTheBackup` is expected to fail.

**In 0.5.0.** A restore keeps both places. `RestoringOldRecords.OffersBothIfTheStoresOwnMayBeFromAfterTheBackup`.
