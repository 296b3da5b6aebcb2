# The package's upgrade failed on backups that root may not write

**State:** fixed
**Cost:** none

An independent tester (a model) found it. `postinst` exited 1 where root could not read `/var/backups/convoy`, as is NFS's default, or where that was read-only and `/etc` held a ledger. Dropped capabilities stood for NFS.

**Cause.** [The fix before](package-takes-over-shared-backups.md) still listed the folder, and moved the ledger there.

**Fix.** It does both only if root may write there.

**Test.** `tests/shipping/maintainer_test.sh`.
