# `lectures restored` forgot the closings of a lecture that the backup had as removed

**State:** fixed
**Cost:** none

An independent tester (a model) found it, on the real programs. A teacher removed a lecture before the backup, then undid that and trimmed it. After the restore and another Undo, students played what had been trimmed off.

**Cause.** The command skipped removed lectures, though a teacher can bring them back.

**Fix.** They are named and hidden like any other.

**Test.** `test_a_restore_hides_a_lecture_that_was_brought_back_and_trimmed_since_the_backup` in `tests/library/test_own_library.py`.
