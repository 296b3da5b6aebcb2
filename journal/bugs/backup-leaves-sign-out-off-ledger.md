# A sign-out from 0.5.0 or another machine never reaches the ledger, so a restore undoes it

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** A backup, a sign-out where the ledger is not (or by 0.5.0, before the upgrade), and a backup beside the ledger. The store is lost, and the first backup is restored.

**Got.** The void token gets 200, in 2 runs of 2. The control signs out beside the ledger, and gets 401. Restoring the later backup too voids it again.

**Cause.** `scan_store` gives the ledger the erasures that it lacks, but no sign-outs.

**0.5.0** has it for every sign-out.

**Test.** `tests/open_bugs/store/backup-leaves-sign-out-off-ledger`, which is expected to fail.
