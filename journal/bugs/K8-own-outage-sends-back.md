# With no quorum, a student's own outage sent them back

**State:** partly fixed
**Cost:** optional fields in `play`, `unsaved` and the answers of witnesses

An independent tester (a model) showed it. Two seconds without Wi-Fi cost all that they had watched since the store failed.

**Cause.** Silence counted as a failure unless the silent edge itself excused it.

**Fix.** `recover` names the silent edge, and the successor asks it while the save runs. An edge is sound if for 4 s it has neither stalled nor lost all its witnesses. Its viewer then goes on. An edge that speaks again says the same of itself.

**Test.** `Witnessing.FindsOutWhetherASilentEdgeHasFailed`, and "a silence sends nobody back if the successor finds the edge sound" in `tests/scenarios/places.txt`, which both players run.

**Left.** An edge whose whole link has collapsed looks cut off to other edges too, and its viewers still go back. One that only students cannot reach looks sound, and its viewers go on unsaved.
