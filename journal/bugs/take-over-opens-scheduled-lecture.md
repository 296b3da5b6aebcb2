# A take-over opened a lecture that was scheduled for later

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A lecture was scheduled in two courses and released in one. When the other took that over, its students could play it. It came with [another fix](take-over-skips-shared-lectures.md), and was never released.

**Cause.** A time that was set for all courses makes no entry for each, so it counted as not set.

**Fix.** A borrowed lecture takes the old course's release only if it has no time in the new course, and was not hidden there.

**Test.** `test_a_take_over_keeps_a_time_that_was_set_for_all_courses` in `tests/library/test_own_library.py`.
