# Accepted captions could not be read back

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Words such as `1:21.046 vs 1:21.187` made trims, downloads and search fail, or lost their cue. The script `trim-misreads-stored-captions` shows the same bug.

**Cause.** Stored WebVTT went through the parser that guesses at files as people write them.

**Fix.** `from_webvtt` reads what is stored, as a browser would: times open a cue, and all up to a blank line is its text.

**Test.** `StoredCaptions.WordsThatLookLikeTimesStayWordsThroughATrim`, which failed without the fix.

The script and its control exit 0.
