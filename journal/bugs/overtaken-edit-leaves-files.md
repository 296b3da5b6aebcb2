# An edit that was overtaken, and then failed, left its files in the bucket

**State:** fixed
**Cost:** none

It was a lead from reading, which a test then showed. A teacher removed a lecture during `lectures replace`, and the new video stayed until the lecture was deleted.

**Cause.** A refused write may have been made all the same, so its files were kept.

**Fix.** Only one write can follow an edition. If a later read shows another in that place, the files go. Without that proof, as when the store is away, they still stay.

**Test.** `test_an_edit_that_is_overtaken_and_then_fails_leaves_no_files` in `tests/library/test_own_library.py`.
