# A pass is good for any viewing of that student and lecture

**State:** open

**Cost:** none

Found by an independent tester (a model). A playing student's second connection, with another `viewing` and the first one's pass, got a slot from the reserve.

**Cause.** The signature covers the student and the lecture, and not the viewing.

**Fix.** None. A student has at most 16 connections to an edge, which bounds the harm. An edge could end the older connection when a pass is shown again, but an honest player keeps a silent connection until another has admitted it, and may go back to it. Signing the viewing is one line, but gains nothing, as the student can name the first viewing again. It would also void every pass between old and new edges, so a full cluster could not drain during the upgrade. A real fix must count a pass's uses across edges.

**Test.** `KnownBug.APassAlsoServesTheStudentsOtherViewings` in the edge's tests is expected to fail.
