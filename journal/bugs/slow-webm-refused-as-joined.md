# One take of slow two-pass VP8 is refused as several recordings

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. At two pictures a second it was refused in 3 of 3 runs.

**Cause.** A hidden frame repeats a time, and its packet is longer than a burst may be. Since [the fix for joined takes](joined-takes-lose-second.md) that counts.

**What failed.** I let a first repeat that is no key frame count for nothing. This script passed, and joined slides were halved in silence again. A refusal loses nothing, so that was undone.

**Test.** `KnownBugOfATimeline.HiddenFramesAmongLongPicturesPassForASecondTake`.
