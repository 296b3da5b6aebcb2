# Joined captures with no sound lost their second take

**State:** partly fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. Two Matroska captures of slides, joined end to end, gave half a lecture with exit 0. So did two WebM captures of a picture a second, also at 3915fcf.

**Cause.** The second take's packets all repeat one time. [The fix for hidden frames](plain-vp8-refused.md) counted nothing for the first of them, however long. And a packet's stated length is one frame's, even if it shows for a second.

**Fix.** Each repeat counts towards the burst, and beyond it is worth at least the stream's mean spacing.

**Left.** A silent second take of under about ten pictures with such short lengths still passes for a burst: `KnownBugOfARecording.ASilentSecondTakeOfAFewPicturesIsLostUnnoticed`. After a moving first take, [ten times as many](calm-second-take-lost.md) can go.

**Test.** `AwkwardRecordingTest.JoinedCapturesOfFewPicturesAndNoSoundAreRefused` failed before, for both files. The script exits 0.
