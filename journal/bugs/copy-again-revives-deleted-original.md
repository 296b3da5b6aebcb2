# A second copy brought back a removed lecture's original

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Nothing named it, so it stayed for good.

**Cause.** Every folder of `originals/` was copied.

**Fix.** An original is copied only for a lecture that is in the bucket, or with its unconverted upload.

**Test.** `test_a_copy_checks_an_original_and_revives_none` in `tests/library/test_bucket.py`.
