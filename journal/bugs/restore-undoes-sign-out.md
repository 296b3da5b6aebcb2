# Recovering a lost machine undid later sign-outs

**State:** fixed
**Cost:** format: 0.5.0 refuses a ledger that has a sign-out. `sign-out` fails, after its work in the store, if it cannot read or write the ledger

Found by an independent tester (a model). A token that was voided after the night's backup played again after the restore.

**Cause.** A sign-out was kept only in data folders.

**Fix.** `sign-out` adds a line to the ledger, and `restore` gives the ledger's sign-outs to the store. Where the ledger is not at hand, the command says so.
Between the loss and the restore, only an edge that kept its folder knows of the sign-out.

**Test.** `StoreProcesses.ASignOutAfterTheBackupOutlivesTheStore`.
