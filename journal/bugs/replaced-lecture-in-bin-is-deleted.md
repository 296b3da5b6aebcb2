# `lectures replace` confirmed a recording for a removed lecture

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. It exited 0. Students got 403, and a week later the new recording was deleted.

**Cause.** Commands never looked whether a teacher had removed the lecture.

**Fix.** `edit` and `replace` refuse it, before the conversion and again within the write.

**Test.** `test_a_lecture_that_its_teacher_has_removed_takes_no_new_recording` in `tests/library/test_own_library.py`.
