# A take-over moved last term's figures to the new course

**State:** fixed
**Cost:** an edge keeps the owner's name for each viewer

An independent tester (a model) found it. The old course's plots went blank.

**Cause.** Students whose tokens name no course were counted for whoever owned the lecture when the figures were read.

**Fix.** The edge names the owner of the time. A studio's start does so for the figures of release 0.5.0.

**Test.** `ViewingLogTest.FiguresNameTheRecordingAndTheOwnerOfTheirTime` and `ViewingArchiveTest.FiguresStayWithTheirRecordingAndCourseEvenThoseOfRelease050`.
