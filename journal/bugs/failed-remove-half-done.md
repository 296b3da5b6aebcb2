# A removal that failed in a bucket left the lecture marked as removed

**State:** partly fixed
**Cost:** none

An independent tester (a model) found it. A list then refused to share the lecture. And a removal whose answer was lost, and whose repeat was refused, was called a failure.

**Cause.** The notes and the mark in `ids/` are written first, so that no crash lets a list or a copy bring the lecture back.

**Fix.** A list ignores the notes of a lecture that is there. A refused repeat of a deletion is settled by a read. The first try at that failed its test, as libcurl repeats a request unseen when a kept connection closes. Those repeats now count, for every write.

**Left.** The mark stays. If a read of that lecture's description lags so far that it finds none, a node takes the lecture for removed at once. Taking the mark back was drafted and dropped:
it races with another removal, and a removed lecture with no mark can be copied back. Running `remove` again ends the state.

**Test.** `test_a_removal_that_fails_says_so_truly_and_leaves_the_lecture_to_share`, which failed without the fix. The script and its control exit 0. `test_known_bug_a_removal_that_fails_leaves_its_mark` is expected to fail.
