# Moving only a trim's end dropped the first caption

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The cue began between the start that was asked for and the key frame that it moved to.

**Cause.** The editor sends back the moved start, which was taken for a new wish.

**Fix.** A start that is unchanged keeps `trim_moved_by`.

**Test.** `test_that_caption_also_outlasts_a_new_end`.
