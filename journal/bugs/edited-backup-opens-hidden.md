# An edit of a backup opened a lecture that was hidden since

**State:** fixed

**Cost:** a description grows by a number for each closing. Edits by the commands of 0.6.0 or earlier still go by their numbers

**Found by** an independent tester (a model), on the real programs. A lecture was hidden after a backup, and then retitled in the backup with `--media`. After the restore, `lectures restored` named nothing, and a student played it.

**Cause.** Editions' numbers come from the clock, so an edit that does not ask the cluster is above the closing, though it does not follow from it.

**Fix.** A description keeps its `lineage`: an edition that it descends from, and each closing since. Nodes, writers and the command all refuse one that lacks a closing which the cluster knows.
An earlier fix checked only the last closing, and only in the command. It missed an edit that was itself a closing. See [the design](../the-operator-begins.md#descent).

**Test.** `test_an_edit_of_a_backup_opens_nothing_that_was_hidden_since` and `test_edits_in_a_later_generation_do_not_pass_for_those_of_a_backup` in `tests/library/test_own_library.py`.
Also `test_a_closing_in_a_backup_opens_nothing_that_was_hidden_since` there, and `OwnLibraryTest.NoEditOfABackupPassesForALaterClosing`.
