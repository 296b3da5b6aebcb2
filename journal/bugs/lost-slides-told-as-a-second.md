# Thirty seconds of lost slides were told as one

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix.

**Cause.** [A loss is judged](still-slides-refused.md) by each packet's first second, and the warning gave those spans.

**Fix.** The warning runs to the next picture that was decoded.

**Test.** `AwkwardRecordingTest.SlidesThatCannotBeDecodedAreLostUntilTheNextThatCan` failed before. The script exits 0.
