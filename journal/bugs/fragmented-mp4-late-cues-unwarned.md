# Cues past the end of a fragmented MP4 file are left out with no warning

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying [the fix](trimmed-end-keeps-cut-captions.md) that caused it. No cue that could show is lost, so that fix stays.

**Cause.** For a file in fragments, the length that FFmpeg states is not the track's, and passes for the end of an edit.

**Fix.** That length is not used for such a file.

**Test.** `IngestTest.CuesPastTheEndOfAFragmentedMp4FileDrawAWarning`.
