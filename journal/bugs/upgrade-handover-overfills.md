# The rolling upgrade from 0.3.0 breaks the rate

**State:** fixed

**Cost:** After a handover or a recovery, a player sends up to four more reports

Found by an independent tester (a model). New players who were handed from one edge of 0.3.0 to another had up to 6% too many frames.

**Cause.** 0.3.0's edge ignores holds, and players left out of their reports what the holds had covered.

**Fix.** That exception is gone: the first report after a handover or a recovery goes at once, and covers the last 10 s. No code asks for a version, but today's edge gains little from the repetition.

A player could instead decline a handover until its window has room. That would hold up every drain by about 7 s, and an edge that sheds waits only 6 s. It was not built.

**Test.** "The first frames after a recovery bring a report of the run so far", in `tests/scenarios/rate.txt`. The script had 10 violations among 300 viewers, and now has none.
