# One take of slow two-pass VP8 was refused as several recordings

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. At two pictures a second it was refused in 3 of 3 runs.

**Cause.** A hidden frame repeats a time, and its packet is longer than a burst may be. Since [the fix for joined takes](joined-takes-lose-second.md) that counted.

**Fix.** A VP8 track may have two packets for each time. Joined Matroska files [no longer depend on repeats](calm-second-take-lost.md), and other codecs are judged as before.

**What failed.** Before that, I let a first repeat that is no key frame count for nothing. This script passed, and joined slides were halved in silence again. A refusal loses nothing, so that was undone.

**Tests.** `AwkwardRecordingTest.SlowPicturesWithHiddenFramesAreOneTake` and `Timeline.HiddenFramesAmongLongPicturesAreNoSecondTake`. Both failed without the fix.

**Since 0.5.0** [decoded pictures are counted](../ingest-framing.md), so VP8 needs no exception. `AwkwardRecordingTest.PicturesThatShareATimeAreABurstOrAreReported` replaces the tests of `Timeline`.
