# A new recording showed the old one's figures

**State:** fixed
**Cost:** `figures/ID` changes, and a studio reads each once at its start

An independent tester (a model) found it. A recording that nobody had seen was "watched 9.6 times".

**Cause.** Notes named no recording.

**Fix.** They name its salt, which a trim leaves alone. A studio's start gives the figures of release 0.5.0 to the present recording, as nothing tells otherwise.

**Test.** `ViewingLogTest.FiguresNameTheRecordingAndTheOwnerOfTheirTime` and `ViewingArchiveTest.FiguresStayWithTheirRecordingAndCourseEvenThoseOfRelease050`.
