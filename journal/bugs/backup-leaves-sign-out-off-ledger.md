# A sign-out from 0.5.0 or another machine never reached the ledger, so a restore undid it

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After a backup came a sign-out where the ledger was not, and then a backup beside the ledger. The store was lost, and the first backup restored. The void token worked again.

**Cause.** `scan_store` gave the ledger the erasures that it lacked, but no sign-outs.

**Fix.** It gives it both. `sign-out` too adds all that the ledger lacks.

**Test.** `StoreProcesses.ABackupGivesTheLedgerTheSignOutsThatItLacks`.
