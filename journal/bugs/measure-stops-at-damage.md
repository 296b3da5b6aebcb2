# One object that the store could not give ended `lectures measure`

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. It named no lecture, and measured none after it.

**Cause.** Any unanswered read was taken for an outage.

**Fix.** It names the lecture, and goes on if the store still answers.

**Test.** `test_frames_that_the_store_cannot_give_keep_no_other_lecture_from_being_measured` in `tests/library` failed before. The script exits 0.
