# A lecture in the bin at an upgrade gave its figures to a new recording

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Its removal was undone, and its recording replaced.

**Cause.** `attribute_figures` skipped lectures in the bin.

**Fix.** It includes them.

**Test.** `ViewingArchiveTest.FiguresOfRelease050StayWithTheRecordingOfALectureInTheBin`.
