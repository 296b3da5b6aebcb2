# In a bucket that lacked a claim, ingest confirmed a lecture and stored none

**State:** fixed
**Cost:** a new id costs two more listings

An independent tester (a model) found it. It printed another lecture's id.

**Cause.** `claim_id` looked only at `ids/`, and `publish` took any description under its id for its own.

**Fix.** Ids also lie above all descriptions and notes of removal. `publish` fails unless the description there has its
recording.

**Test.** `test_a_bucket_that_lacks_its_log_and_claims_loses_no_lecture` in `tests/library/test_bucket.py`, which fails with
the program of 3915fcf. The script and its control exit 0.

That test stops at its listing with the old program, so it was not seen to fail for this bug alone.
