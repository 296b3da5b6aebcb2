# Damage to two write-ahead logs went unnoticed

**State:** fixed
**Cost:** a second small synced write in each commit, a log that is read twice at a start, and a file `RECEIPT` in the data folder

An independent tester (a model) found it. With a log cut, deleted or given a wrong length on two of a save's three holders, the shard answered without the save.

**Cause.** RocksDB takes such a log for one whose last write was torn. Its `track_and_verify_wals_in_manifest` does not help: by its own documents it tracks only closed logs, and the damage is in the live one.

**Fix.** After each synced write, and before anybody is told, the disk durably notes that write's seal in `RECEIPT`. Opening first reads the database without changing it, and salvages unless it reaches that seal. A key in the database says that a receipt is due, so a missing one is damage too. A folder of 0.5.0 has neither, and is judged by the old rule once.

An unsynced receipt would cost nothing, but after a power cut it is up to 30 s old, and those are the very writes in question. Syncing the files in turn [proved too slow](receipt-halves-bearable-sync-time.md).

**Test.** `Soundness.ALogThatWasCutIsNoticed`, `ARecordWhoseLengthGrewIsNoticed` and the two of a missing log, which failed without the fix. Seeded faults cut logs too, and lose saves if that goes unnoticed. They take the noticing as given, as the simulated disk has no files.
`LogDamage` checks the noticing, by seeded damage to real logs. All 30 of its seeds failed with the check of the seal taken out.

The script and its control exit 0.
