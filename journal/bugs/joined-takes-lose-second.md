# Joined captures with no sound lost their second take

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. Two Matroska captures of slides, joined end to end, gave half a lecture with exit 0. So did two WebM captures of a picture a second, also at 3915fcf.

**Cause.** The second take's packets all repeat one time. [The fix for hidden frames](plain-vp8-refused.md) counted nothing for the first of them, however long. And a packet's stated length is one frame's, even if it shows for a second.

**Fix.** Each repeat counts towards the burst, and beyond it is worth at least the stream's mean spacing.

That still let a take of under ten pictures pass for a burst, and [ten times as many](calm-second-take-lost.md) after a moving one. A Matroska join is now known from its second header.

If another program has copied the joined file into one with a single header, it has already given the second take's pictures one time. A few of those cannot be told from a recorder's burst, and only one of them is shown. Counting every repeat [refused sound recordings](plain-vp8-refused.md).

**Test.** `AwkwardRecordingTest.JoinedCapturesOfFewPicturesAndNoSoundAreRefused` failed before, for both files. The script exited 0.

**Since 0.5.0** [decoded pictures are counted](../ingest-framing.md), and not packets. `IngestTest.AFewPicturesThatAnotherProgramGaveOneTimeAreRefused` tests it.
