# Tests that changed with the last known wrong answers

| Old | New | Why |
|---|---|---|
| `KnownBug.WithNoDirectorAPassIsOwedAStreamOnEveryEdge`, an expected failure on two edges with a stand-in for the directory | `ACopiedPass.FeedsOneConnectionWithNoDirector`, on a whole simulated cluster | [The bug is mended](bugs/K31-one-pass-takes-reserve-on-each-edge.md) in the part that the stand-in replaced. The old test wanted no frame at all for a copy, which no edge gives even with a director: a victim waits for no count |
| `KnownBug.AnEdgeWhoseLinkCollapsesIsTakenForCutOff`, which allowed six to go back | `AnEdgeWhoseLinkCollapses.IsNotTakenForCutOff`, which allows none in the same run | [The bug is mended](bugs/K8-own-outage-sends-back.md) |
| `launch.test.ts` waited for "You don’t have access to this lecture." | It waits for the end of the new sentence | An edge answers a course's student alike for a removed lecture and for another course's, so the page now names both |
| `studio.test.ts`, on a studio that gives no versions of captions | The same assertion, where the track's version has changed | The page no longer serves studios of 0.5.0, and every later one gives versions |
