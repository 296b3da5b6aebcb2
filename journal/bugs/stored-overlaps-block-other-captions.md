# A track of 0.5.0 with many overlapping cues kept every other language out

**State:** fixed
**Cost:** none

An independent tester (a model) found it, on the real programs. 0.5.0 had stored 900 English cues that all last to the end. After the upgrade, one Spanish cue got 400 `bad_captions`.

**Cause.** [A fix](overlapping-cues-stall-others-copies.md) added up the overlaps of all tracks, and refused any edit that left the sum over the limit.

**Fix.** If the stored tracks alone pass the limit, only their text counts against new ones. Such a lecture still gets no copies to download, which have their own check.

**Test.** `StoredCaptions.OverlapsThatAreStoredBeyondTheLimitKeepNoOtherLanguageOut`.
