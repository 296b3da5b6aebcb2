# Of joined takes of Ogg video, only the first is kept

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Two takes of 6 s with sound gave 6 s, and a warning that half of the file is not read. With no sound the lecture has 12 s, and a warning that most of the second take cannot be decoded.

**Cause.** By the warnings, FFmpeg follows a chain of Ogg takes only for sound alone. It was not traced further.

**Fix.** The takes are [cut apart and encoded onto one clock](../ingest-framing.md).

**Test.** `AwkwardRecordingTest.TakesOfOggVideoFollowEachOther`.
