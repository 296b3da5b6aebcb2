# A ledger that root put back was shut to the nightly backup

**State:** fixed
**Cost:** none

It was a lead of an independent tester's (a model). After a disaster root copies the ledger back and restores. The timer's user then cannot write to it, and each backup exits with 3.

**Cause.** A command that root ran gave the ledger to its folder's owner only when it began one.

**Fix.** It does so whenever it writes to a ledger that root owns, as a restore into a new store does. If root runs no command after the copy, `backup` still exits with 3, and names the file and the reason.

**Test.** `StoreProcesses.ALedgerThatRootBeginsBelongsToTheOwnerOfItsFolder`.
