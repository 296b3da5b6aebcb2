# A backup beside an outdated ledger lost a student who had come back

**State:** fixed
**Cost:** none

Shown by an independent tester (a model). Ada was erased, came back and watched a lecture. The next backup ran beside an earlier copy of the ledger. A restore with the latest ledger left her out, and exited with 0.

**Cause.** The backup counts the ledger's lines, and a later line covers all of the backup. The copy lacked her erasure's line, so that seemed to follow the backup.

**Fix.** A line does not count if the record has outlived that erasure. Comparing the two dates alone would be wrong if the store had lost an erasure that a fast clock dated, so a line that is dated before an earlier one still counts.

**Tests.** `Restoring.ABackupBesideAnOutdatedLedger…`, and `ASecondErasureHoldsThoughTheStoreHadLostALaterDatedOne` for the exception.
