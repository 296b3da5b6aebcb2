# K6: a list took an edited recording for its original

**State:** fixed
**Cost:** speed: each run of a list reads every file whole. Format: digests are longer. A lecture of an older release, from a file of over 2 MiB, is no longer shared by a list

It was a known limit, and an independent tester (a model) showed it. A WAV file with five seconds muted was `shared` with its
original.

**Cause.** A digest was the size and 32 samples.

**Fix.** A digest adds XXH128 of all bytes. An old digest still makes a row `present` or `removed`, so an old list adds
nothing twice, but it is no ground for sharing. If two different files of a list agree with one old digest, both rows fail.

**Test.** `LectureListTest.RecordingsThatDifferInOneByteAreTwo` and `ALectureKnownOnlyBySamplesIsPresentButNotShared`. Both
failed before the fix. The script and its control exit 0.

What cannot be mended: a lecture that an older release added has only samples on record, so an edit in place that misses them
all still reads as `present`. `KnownBug.AnEditThatMissesTheSamplesOfAnOlderLectureGoesUnnoticed` shows that.
