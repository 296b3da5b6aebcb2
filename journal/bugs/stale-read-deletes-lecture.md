# One stale read made ingest delete what it had just published

**State:** fixed
**Cost:** after some rare failures unused files stay in the bucket

An independent tester (a model) found it. The first read of a new description got `NoSuchKey`, and all the lecture's files
were deleted.

**Cause.** After each write, `tidy_after` read the description back and deleted whatever that read did not name.

**Fix.** Nothing is read back to decide a deletion. A change deletes what the description that it wrote no longer names.
After a failure it deletes only its own uploads, and only if no write of its own can have been stored.

**Test.** `test_a_read_that_lags_behind_a_write_deletes_nothing` in `tests/library/test_bucket.py`, which fails with the
program of 3915fcf. The script and its control exit 0.
