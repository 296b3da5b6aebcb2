# Commands did not heed the disks of a stopped cluster with the package's settings

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. With every node stopped, an ingest into a restored library used an id again, and an edit reopened a hidden lecture.

**Cause.** The [fix for a stopped cluster](K20-restore-while-down-reuses-id.md) read only the `data` folders that the settings name. The package's edges and stream servers get theirs from systemd.

**Fix.** For a node with no `data`, a command reads `/var/lib/convoy/NAME`. That may be another cluster's, so it counts only if its map has one of the settings' nodes, by name and address.

**Test.** `check_the_folders_of_units` in `tests/library/test_own_library.py`.
