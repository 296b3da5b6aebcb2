# An edit of a backup opened a lecture that was hidden since

**State:** partly fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A lecture was hidden after a backup, and then retitled in the backup with `--media`. After the restore, `lectures restored` named nothing, and a student played it.

**Cause.** Editions' numbers come from the clock, so an edit that does not ask the cluster is above the closing, though it does not follow from it.

**Fix.** The command also goes by the closing that a description carries. If the cluster knows a later one, of the backup's generation or after, the lecture is hidden and named.

**Left.** Nodes still go by the number, so the lecture is open between the restore and the command. The rule was kept out of them: an edit by 0.4.0 drops the closing,
and nodes would then refuse a sound lecture. An edit that is itself a closing takes the place of the cluster's last one as soon as a node reads it, and the lecture stays open.
So does one whose closing is of a generation before the library's, as when that lecture alone is put back, or [before the cluster's, after many edits](lost-generation-hides-open-lecture.md). Making `--media` ask the cluster would not reach an edit on another machine, and would refuse edits of a trial copy.

**Test.** `test_an_edit_of_a_backup_opens_nothing_that_was_hidden_since` and `test_edits_in_a_later_generation_do_not_pass_for_those_of_a_backup` in `tests/library/test_own_library.py`.
`test_known_bug_a_closing_in_a_backup_opens_what_was_hidden_since` shows what is left.
