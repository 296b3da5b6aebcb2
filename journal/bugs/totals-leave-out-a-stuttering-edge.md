# The totals left out an edge that stuttered, and a returned director showed no viewers

**State:** fixed
**Cost:** while an edge is in doubt, a total may stay at its last value for about 3 s

An independent tester (a model) stopped an edge for 0.6 s every 3 s under 600 viewers. The dashboard and `convoy status` said about 370, in 47 of 60 samples.
After the director had been stopped for 6 s, they said 0 for 2.5 s.

**Cause.** An edge that had just been silent was left out of the sums, as its viewers might be in another edge's report too. A director's own stall makes every edge look so.

**Fix.** Such an edge's figures count as doubtful, like arrivals: the last total stands while it lies between the sums without and with them.
A moment also says whether every living edge has reported lately. If not, the dashboard dims its last figures and `convoy status` gives none.

**Tests.** `ClusterHealth.TheViewersOfAnEdgeThatStuttersAreStillCounted` and `ADirectorThatReturnsGivesNoFigureAsCompleteBeforeItsEdgesReport`.
