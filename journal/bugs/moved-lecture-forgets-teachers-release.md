# A change of course forgot the teacher's release

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A teacher put a release off until 2099. `lectures edit --course` opened the lecture.

**Cause.** A new course got the release that the lecture was ingested with.

**Fix.** `Lecture::set_courses` gives it the latest release of the courses that are left behind, or else the owner's. A list that shares a lecture goes by the owner's too.

**Test.** `test_no_change_of_courses_opens_what_a_teacher_has_hidden` in `tests/library/test_own_library.py`.
