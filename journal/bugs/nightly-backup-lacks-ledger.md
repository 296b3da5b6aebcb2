# The packaged timer could neither begin nor read the ledger

**State:** fixed
**Cost:** `backup` exits with 3 if it cannot use its ledger. An upgrade of the package moves the ledger

Found by an independent tester (a model). Each nightly backup exited with 0, and `restore` then refused it.

**Cause.** The ledger's default place was in root's /etc/convoy, and one that was begun with sudo was shut to the service's user.

**Fix.** The packaged config keeps it with the backups. The package moves an existing one there, gives it to the service's user, and leaves a link for configs that do not set it.
A ledger that root begins belongs to the owner of its folder. A backup that cannot use its ledger is still written, but fails and lets the alert fire.
It has an exit code of its own, since the timer's retries would push out all 14 earlier backups within four hours.

**Tests.** `StoreProcesses.ABackupThatCannotBeginTheLedgerIsWrittenAndFails` and `StoreProcesses.ALedgerThatRootBeginsBelongsToTheOwnerOfItsFolder`, which needs root.
`AnErasureOutlivesTheStoreInALedgerThatNeedsNoSetUp` expected 0 from a backup beside a cut ledger, and now expects 3 and the file.
