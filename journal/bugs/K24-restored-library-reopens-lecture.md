# `lectures restored` reopened closed lectures in silence

**State:** partly fixed

**Cost:** a lecture that was trimmed, replaced or otherwise closed since the backup must be released again

**Found by** an independent tester (a model), on the real programs. A release was put off after the backup. After the restore, students played the lecture.

**Cause.** A generation made nodes forget every closing.

**Fix.** The command first hides and names each such lecture. One that was deleted is named, and comes back, as that is how an operator undoes a deletion. See [the design](../the-clusters-library.md).

**Left.** Closings from before the last generation, or the last 500, which no node knows.

**Test.** `test_a_restore_opens_nothing_that_was_hidden_since_the_backup` in `tests/library/test_own_library.py`.
