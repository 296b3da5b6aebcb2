# A list opened a postponed or removed lecture through its twin

**State:** fixed
**Cost:** a row fails where two lectures hold or held its recording

An independent tester (a model) found it. Course B had its own lecture of a file that A also had. A second run put A's into
B.

**Cause.** Only the lowest id of a digest was known.

**Fix.** All lectures of a recording are looked at. A course that has or had one gets no other. Notes of removal name no
course, so any such note stops a share.

**Test.** `LectureListTest.ACoursesOwnLectureIsNeverOvertakenByItsTwin`. It failed before the fix. The script exits 0, also
with `--remove` and `--leave`, and so does its control.
