# Another course's release opened a lecture to the owner's students

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A student's token had the owner's course, where the lecture was hidden, and listed its id. She played it.

**Cause.** A token that listed the id went by the earliest release of any course.

**Fix.** If a token has some of the lecture's courses, only those count.

**Test.** `OwnLibraryTest.ATokenThatListsALectureStillGoesByItsOwnCoursesRelease`.
