# One bad cue dropped a whole MP4 subtitle track

**State:** fixed
**Cost:** none

A model found it by reading. With one Latin-1 letter in the second of three cues, `convoy ingest` stored no captions, and warned that the track was left out.

**Cause.** [The reader of such tracks](subtitle-track-garbled.md) threw at the first sample that was damaged or not UTF-8, though each sample stands alone.

**Fix.** Only that cue is left out, and a warning gives its time. A track with no readable cue is left out as before.

**Test.** `CaptionsTest.AnUnreadableCueOfAnMp4TrackCostsOnlyItself`, which failed without the fix.
