# A bucket without `changed` read as empty

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A list then added everything again, and opened a postponed lecture.

**Cause.** An empty mark stood for an empty library.

**Fix.** A bucket is listed whatever its mark. A node whose lectures all vanish with no note of removal reports trouble.

**Test.** `test_a_bucket_that_lacks_its_log_and_claims_loses_no_lecture` in `tests/library/test_bucket.py`, which fails with
the program of 3915fcf. The script and its control exit 0.
