# An upgrade replaced a config that had never been edited

**State:** fixed
**Cost:** new settings' comments reach only `/usr/share/convoy/convoy.toml`

An independent tester (a model) found it. The file of 0.5.0 lists nodes that a cluster of 0.4.0 does not run. So the old program's backup failed, and afterwards `export`, `erase` and `stats`.

**Cause.** The file was a conffile, which dpkg replaces without asking if it is unedited.

**Fix.** The package copies it into `/etc/convoy` at the first installation, and deletes it at a purge. The released package of 0.5.0 stays as it is.

**Test.** `tests/shipping/package_test.sh` has dpkg install the package over one with such a conffile. `maintainer_test.sh` runs the real `postinst` over an unedited config, and fails if that replaces it. The tester's script gives no result, as it reads the deleted list of conffiles.
