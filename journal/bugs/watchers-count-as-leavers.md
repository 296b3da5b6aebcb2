# Students who are still watching stay in the plot as leavers

**State:** fixed
**Cost:** a viewing that goes on after its edge was killed takes off a leaver that was never counted. One that is paused counts only once its connection closes

Found by an independent tester (a model). With Edit open while six students played a lecture through, "Left here" showed 4 for good, beside six who reached the end.

**Cause.** An edge counted every viewing as a leaver at its latest frame, and took that back when it went on. A teacher's reading in between fixed the count, as a part's figures change only by five students.

**Fix.** The edge keeps a connection's last place to itself until the connection closes or reaches the end.
A viewing that moves to another edge is still a leaver until that edge reports, and a reading in those seconds keeps it until five more have watched the part.

**Test.** `ViewingLogTest.CountsFramesAndRewindsAndALeaverOnlyOnceTheyHaveGone`.
