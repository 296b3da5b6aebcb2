# An offer that the outer page covers counts as read

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. In a frame under a course page's sticky bar, one press of Play saved 0:30 over an acknowledged 3:00.

**Cause.** `elementFromPoint` cannot see the outer page.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
