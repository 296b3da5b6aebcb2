# A large course's page got 429 for its own places

**State:** fixed

**Cost:** none

Found by an independent tester (a model). With over 192 lectures, Continue watching lacked the last ones until the next refresh.

**Cause.** A student's allowance was four pages at once, and the page reads five.

**Fix.** It is five, which is still below the edge's burst.

**Test.** `PlaceListsTest.AStudentMayReadFivePagesAtOnce`.
