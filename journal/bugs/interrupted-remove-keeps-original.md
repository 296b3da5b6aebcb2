# An interrupted `lectures remove` kept the original for good

**State:** fixed
**Cost:** new objects under `deletions/`

An independent tester (a model) found it. The command was stopped while it waited for an edge.

**Cause.** The original was deleted last, when nothing named it any more.

**Fix.** The deletion is recorded first, and a studio or a second run finishes it. See [the design](../deleting-needs-proof.md). For a damaged description the upload's record names the original. After a week that is gone too, and such an original stays, as nothing proves whose it is.

**Test.** `SweepTest.ItFinishesACommandsRemovalUnlessTheLectureWasPutBack`.
