# A move to a bucket left a finished upload behind

**State:** fixed
**Cost:** none

An independent tester (a model) found it. An upload that waited for its conversion answered 404 after the move.

**Cause.** No record under `uploads/` was copied.

**Fix.** Records are copied, each after its parts.

**Test.** `test_a_copy_brings_all_that_studios_keep_and_fails_if_any_stays_behind` in `tests/library/test_bucket.py`.
