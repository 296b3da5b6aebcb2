# K6: a list took an edited recording for its original

**State:** fixed
**Cost:** speed: each run of a list reads every file whole. Format: digests are longer. A lecture of an older release, from a file of over 2 MiB, is no longer shared by a list, and its row fails if the file has a later time

It was a known limit, and an independent tester (a model) showed it. A WAV file with five seconds muted was `shared` with its
original.

**Cause.** A digest was the size and 32 samples.

**Fix.** A digest adds XXH128 of all bytes. An old digest still makes a row `present` or `removed`, so an old list adds
nothing twice, but it is no ground for sharing. If two different files of a list agree with one old digest, both rows fail.

**Test.** `LectureListTest.RecordingsThatDifferInOneByteAreTwo` and `ALectureKnownOnlyBySamplesIsPresentButNotShared`. Both
failed before the fix. The script and its control exit 0.

**Older lectures.** One that an older release added has only samples on record, so an edit in place that missed them read as `present`. Now the row fails if its file is newer than the lecture's files.
A file that was only copied fails too, and the error says how to vouch for it. `EditedOlderLecture.ItsRowFailsUntilTheLectureIsReplaced` failed without that, and `tests/library` has the same in a bucket.

**What is left.** An edit that misses the samples and whose time is no later than the lecture's files: it was made before the ingest, kept its time, or came before the library was copied. No record tells such a file from the original.
Converting it again and comparing was tried: seven conversions of one file by three versions gave seven different pictures, also with one program on the same cores. Only the sound repeats.
Failing every such row would be safe, but would break each list of an older release until every lecture is converted again, and no edit that changes a file's size is affected.

**Since 0.5.0** every such row does fail, until the operator runs the list once with `--vouch`. The file's time is no longer used. The suite `OlderLecture` tests it, in place of the tests of older lectures above.
