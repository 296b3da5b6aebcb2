# `lectures restored` exited with 0 though erased students were back

**State:** fixed
**Cost:** the command needs etcd. While the ledger has erasures of 0.6.0 or earlier, it exits with 1 unless it is told that the backup is later

Found by an independent tester (a model). With an outdated `LEDGER.viewings` the command said that nothing was left of the erased students. With none, as after
an upgrade or on another machine, it said that no student was noted.

**Cause.** Nothing tied that file to the ledger, so its age and its loss went unnoticed.

**Fix.** `erase` also copies the ledger's hash and time into the file. `lectures restored` repeats what it can, checks the ledger against etcd's notes and the file
against the ledger, and exits with 1 if either lacks something. The library's names cannot be had from the ledger's hashes, so the operator must erase those
students again, or give `--backup-time`.

**Test.** `test_a_restore_tells_of_erasures_that_it_cannot_repeat` in `tests/library/test_viewings.py`, which failed before the fix.
