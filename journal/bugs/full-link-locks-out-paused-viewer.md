# While an edge's reserve is gone, a paused viewer cannot resume on their own booked place

**State:** fixed

**Cost:** None, as nothing changed

Found by an independent tester (a model). Three edges with stated links were half booked, and one was killed. The victims fitted, but `newcomer_level` fell to 0.
Of 19 viewers who then paused, none played again in 10 s of retries, and seeks were refused too. 3915fcf does the same.

**Cause.** `Admission::book` leaves the link out for a viewer whose rate does not grow, and compares the processor's share with `newcomer_level`. The link has lowered that level, and any load is above 0.
The paused keep their bookings, so this lasts until the edge returns or others leave. The refusal also [named the wrong resource](full-link-refuses-for-processor.md).

**Attempt.** Admit whoever holds a place and does not grow, as owed demand already is. The viewer in the test below then resumes. It was not kept: a resume may need a stream, which costs the
edge processor time, so a class that scatters could use up a reserve that the processor limits. That was reasoned, not measured, and the seeds were not run on it. A sound fix needs a level for each resource from the director.

**Test.** `KnownBug.APausedViewerCannotResumeOnTheirOwnPlaceWhileTheReserveIsGone`, which fails under that attempt.

**Later.** A resume on a booked place may fill the whole room, and a seek is judged by the processor only while that is the fuller. The test is now `Admitting.APausedViewerResumesOnTheirOwnPlaceWhileTheReserveIsGone`.
