# An edit of a backup opens a lecture that was hidden since

**State:** open

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A lecture was hidden after a backup, and then retitled in the backup with `--media`. After the restore, `lectures restored` named nothing, and a student played it.

**Cause.** Editions' numbers come from the clock, so an edit that does not ask the cluster is above the closing, though it does not follow from it.

**Left.** No fix was tried. A description could be held to the closing that it carries, in place of its number, but nodes and commands would all have to judge so, also of earlier releases' edits. The manual warns against such an edit.

**Test.** `test_known_bug_an_edit_of_a_backup_opens_what_was_hidden_since` in `tests/library/test_own_library.py`.
