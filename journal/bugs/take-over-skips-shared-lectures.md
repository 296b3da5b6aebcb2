# A take-over skipped lectures that the new course already borrowed

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. Such a lecture kept its old owner, came last, and stayed closed.

**Cause.** It visited only lectures that were not in the new course.

**Fix.** It also visits those that the old course owns. They get the old order and release, unless one was set for the new course.

**Test.** `test_a_take_over_includes_what_is_borrowed_and_opens_nothing_that_the_borrower_hid` in `tests/library/test_own_library.py`.
