# An edit of a restored description reopened a hidden lecture

**State:** fixed

**Cost:** one question to the director for each edit, or a second's wait if it is silent. An edit fails if a bucket's read lags for over 5 s

**Found by** an independent tester (a model), on the real programs. The folder went back to an earlier copy, and a teacher changed the order. Students then played the lecture.

**Cause.** The edit was numbered by the clock, so the old description came to outrank the closing.

**Fix.** `Storage::change` refuses a description that is older than the cluster knows. See [the design](../the-clusters-library.md).

**Test.** `test_a_restore_opens_nothing_that_was_hidden_since_the_backup` in `tests/library/test_own_library.py`.
