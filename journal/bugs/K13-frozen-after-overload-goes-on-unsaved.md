# Victims of an edge that had been overloaded went on unsaved

**State:** partly fixed
**Cost:** with no quorum, a recovery from an overloaded edge waits for one failed save

An independent tester (a model) showed it. The edge froze 4 s after its overload, with no quorum.

**Cause.** `overloaded` excused any silence for 10 s.

**Fix.** The successor [asks the silent edge](K8-own-outage-sends-back.md). If that has owed an answer for 850 ms, it has failed, whatever it said before.

**Test.** "an overload does not excuse an edge that is found to have failed" in `tests/scenarios/places.txt`, which both players run.

**Left.** Among more than five edges, the silent one may not be among the successor's usual witnesses. It has then been asked too briefly, and the excuse stands.
