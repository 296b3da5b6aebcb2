# A list opened another course's lecture after `replace`

**State:** fixed
**Cost:** a row whose recording was replaced in another course fails, with advice

An independent tester (a model) found it. Two lectures whose files had been mixed up were put right, and the corrected list
shared each with the other's course.

**Cause.** Each digest that a lecture ever had led to the lowest such id.

**Fix.** The present source stands last in `sources`. A row first looks for a lecture that is or was in its course, and
shares only the one lecture that holds the recording now.

**Test.** `LectureListTest.ARowSharesOnlyALectureThatHoldsItsRecordingNow` and
`AFileOnceUploadedByMistakeDoesNotPassForPresent`. Both failed before the fix. The script and its control exit 0.
