# A store that was founded under a fast clock took today's places for expired

**State:** fixed
**Cost:** the restore of a backup that is older than the retention period needs `--trust-clocks`

Found by a reader, and shown by an independent tester (both models). With 30 days' retention and new replicas 60 days fast, `found` and `restore` both exited with 0, and no place was back.

**Cause.** A new store has only its own clocks, and neither command compared them with anything.

**Fix.** `found` refuses if most replicas' clocks differ from its machine's by over a day. That clock may be the same one, so `restore` also exits with 2 if the backup itself has expired.
A smaller error that all clocks share still leaves out the oldest places. `restore` counts them, and a second one under the right clocks brings them.

**Tests.** `StoreCommands.NoStoreIsFoundedWhileTheClocksDisagree` and `RetentionPeriod.ARestoreAndAMovePassOverWhatHasExpired`.
