# A write with an unknown outcome was reported as a plain failure

**State:** fixed
**Cost:** more failures say that the outcome is unknown

An independent tester (a model) found it. A gateway answered 504, and the store carried the write out afterwards.

**Cause.** A read that showed the old state was taken for proof that the write would never be done.

**Fix.** Once any attempt has had no clear answer, only a read that shows a new state settles it. Deletions are treated
alike.

**Test.** `test_a_write_that_a_gateway_gave_up_on_is_not_called_a_failure` in `tests/library/test_bucket.py`, which fails
with the program of 3915fcf. The script and its control exit 0.
