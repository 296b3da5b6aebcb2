# Trimming again from the moved start did not hide an earlier caption

**State:** fixed
**Cost:** saving the same trim twice drops that caption

An independent tester (a model) found it. It came with [a fix](second-trim-drops-first-caption.md).

**Cause.** Any trim with the same start kept the start that had first been asked for.

**Fix.** Only one that changes the end does.

**Test.** The end of `test_a_caption_outlasts_the_move_of_a_trims_start`.

The script and its control exit 0.
