# After one backup with an older copy of the ledger, the latest was refused as outdated

**State:** fixed
**Cost:** none

An independent tester (a model) found it. With the true ledger back in place, each backup exited with 3, and `restore` refused.

**Cause.** The backup mended the copy from the store, whose time for an erasure is a second later than the ledger's. That time was noted in etcd, and the true ledger then lacked it.

**Fix.** A line that was added from the store is no news if an erasure of that student is noted for the same day. Those that `erase` wrote are still compared exactly.

**Test.** `StoreCommands.TheLatestLedgerStaysCurrentAfterABackupHasMendedACopy`.

The advice to move an outdated copy away now names the file itself, as the same tester had moved the package's link. That has no test.
