# An export moved every caption that followed 36 minutes without one

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the fixes to lectures.

**Cause.** FFmpeg counted the track in microseconds, and dropped a gap that passed 31 bits.

**Fix.** The track counts in milliseconds.

**Test.** `ExportTest.KeepsTheTimeOfACaptionAfterALongSilence` failed before the fix. The script and its control exit 0.
