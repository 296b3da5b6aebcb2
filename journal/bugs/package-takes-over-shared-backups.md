# Upgrading the package took a shared folder of backups, or failed

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Two machines mount `/var/backups/convoy`, and know the user by different numbers. An upgrade on one shut the other's nightly backup out, or exited 1 if the mount was read-only.

**Cause.** [The library's fix](package-takes-over-shared-library.md) missed the next line of `postinst`.

**Fix.** One rule serves the library, the keys, the backups and the ledger: the package takes only what is root's and can be written.

**Test.** `tests/shipping/maintainer_test.sh`, which now also checks the first installation's config.
