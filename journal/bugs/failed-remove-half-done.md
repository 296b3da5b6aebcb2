# A removal that failed in a bucket left the lecture marked as removed

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A list then refused to share the lecture. And a removal whose answer was lost, and whose repeat was refused, was called a failure.

**Cause.** The notes and the mark in `ids/` are written first, so that no crash lets a list or a copy bring the lecture back.

**Fix.** A list ignores the notes of a lecture that is there. A refused repeat of a deletion is settled by a read. The first try at that failed its test, as libcurl repeats a request unseen when a kept connection closes. Those repeats now count, for every write.

**The mark** stayed at first. Taking it back was drafted and dropped: it races with another removal. [One order for edits](../order-of-edits.md) made a removal one conditional write, and the mark follows that.

**Tests.** `test_a_removal_that_fails_says_so_truly_and_leaves_the_lecture_to_share` and `test_a_removal_that_fails_leaves_no_mark`.
