# `lectures original` left a short file, or wrote a replaced recording without a word

**State:** fixed
**Cost:** none

Found by an independent tester (a model), the first by reading.

**Cause.** It wrote straight to the final name, and took any of the lecture's sources for the present one.

**Fix.** It shares `export`'s way of writing, which names a file once it is whole. It warns if the upload is not the last source.

**Test.** `test_an_original_is_written_whole_and_passes_for_no_later_recording`.
