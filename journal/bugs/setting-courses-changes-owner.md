# Setting the courses gave a lecture to another course

**State:** fixed
**Cost:** none

Found by an independent tester (a model). `lectures edit --course MATH --course NET` made MATH the owner of NET's lecture, and MATH's teacher could remove it.

**Cause.** A lecture that names no owner belongs to its first course, and the edit changed the order.

**Fix.** `set_courses` names the present owner, if that course stays.

**Test.** `MediaFolderTest.AnOwnerThatStaysAmongTheCoursesStaysTheOwner`.
