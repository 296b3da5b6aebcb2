# One lagging read hid an edit from a node for an hour

**State:** fixed
**Cost:** each node reads a changed description five more times

An independent tester (a model) found it, in trying the fixes to lectures. A lecture that had been put off still played.

**Cause.** A node read a logged change once, and could not tell an old answer.

**Fix.** It reads it again after 2, 4, 8, 16 and 32 s. `start-in-lag-keeps-lecture-open` later made that half an hour. Comparing with a listing was weighed, but a listing may lag too.

**Test.** `test_a_read_that_lags_hides_no_edit_from_a_node` in `tests/library/test_bucket.py` failed before the fix. The script and its control exit 0.

**Since.** [One order for edits](../order-of-edits.md) has replaced this mechanism.
