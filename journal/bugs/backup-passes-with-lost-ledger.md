# The nightly backup passed although its ledger was lost

**State:** fixed
**Cost:** a backup on a machine that does not have the ledger now exits with 3

An independent tester (a model) found it. The disk with the backups and the ledger was replaced. The next backup exited with 0 and kept the alert quiet, but `restore` refused it.

**Cause.** A ledger that could not be read was trouble. One that was missing, or another store's, got only a line in the report.

**Fix.** All three are trouble: the backup is written, the command exits with 3, and the alert is not told.

**Test.** `StoreProcesses.ABackupWhoseLedgerIsLostIsWrittenAndFails`.
