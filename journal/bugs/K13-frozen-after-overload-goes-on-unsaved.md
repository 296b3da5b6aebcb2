# Victims of an edge that had been overloaded went on unsaved

**State:** fixed
**Cost:** with no quorum, a recovery from an overloaded edge waits up to 0.9 s for a verdict

An independent tester (a model) showed it. The edge froze 4 s after its overload, with no quorum.

**Cause.** `overloaded` excused any silence for 10 s.

**Fix.** The successor [asks the silent edge](K8-own-outage-sends-back.md). If that has owed an answer for 750 ms, it has failed, whatever it said before.

**Test.** "an overload does not excuse an edge that is found to have failed" in `tests/scenarios/places.txt`, which both players run.

**Among more than five edges,** the silent one is seldom among the successor's usual witnesses. The save then failed after 300 ms, before there was a verdict, and the excuse stood.
The successor now [waits for the verdict](own-outage-still-sends-back.md). `Witnessing.HasNoVerdictUntilAnEdgeHasAnsweredSinceOrHasHadItsTime` has 30 edges, and `AmongOtherEdges.AFailedSaveIsTriedAgainUntilThereIsAVerdict` shows the wait.
