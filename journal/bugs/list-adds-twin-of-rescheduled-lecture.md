# A list added a twin of a lecture whose course had its own release

**State:** fixed
**Cost:** none

Found by an independent tester (a model). Two lists shared a recording a week apart. After the file was edited, the second list added it beside the old one.

**Cause.** The guard compared only the lecture's common release.

**Fix.** It also compares the release in each of the row's courses. The common one still counts, as a teacher may have moved the course's.

**Test.** `LectureListTest.AnEditedFileMakesNoTwinInACourseWithItsOwnRelease`.
