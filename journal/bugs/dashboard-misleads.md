# The dashboard misled in five ways

**State:** fixed
**Cost:** an edge that has been silent stays out of the totals for about 2 s more

An independent tester (a model) saw these in Chromium, at 69cf4110. A sixth, that the zones' outlook ignored `edge.capacity`, is the director's.

| It showed | Cause | Fix |
|---|---|---|
| A dead zone as a green "survived" | The verdict says only what the others carry | With no node up it is `down`, in `convoy status` too |
| "Fine" 1.2 s after a frozen edge woke | Only a present silence counted | The director's history keeps how many edges were unheard |
| 290 receiving, of 150 viewers, after all edges woke | Handovers followed, and both edges counted each viewer | An edge reports its arrivals apart. The director keeps the last total, as long as it lies between the sums without and with them |
| A drained node as "draining", and `undrain` said "unready" | The node's own, older word went before the director's | The tile prefers "drained", and `undrain` waits for the node |
| "TypeError: Failed to fetch" over undated figures | The page kept neither their time nor the other directors | It dates them, and links to the others |

**A wrong guess.** The spike was first put down to players who had asked several frozen edges, so reports just after a silence are left out. Real nodes still showed 296, three seconds later.

**A first fix** left arrivals out until the old edge's report had lapsed. That turned the spike into a dip: when all 150 moved at once, one point of the graph was 0.

**Tests.** `web/test/browser/dashboard-faults.test.ts` has every row, with made-up answers for the zone and the second director.
Also `ClusterHealth.AHandoverChangesNoFigure`, `Figures.AViewerWhoIsHandedOverIsAnArrivalUntilTheOldEdgesReportHasLapsed`, `ClusterHealth.TheHistoryKeepsWhenAnEdgeWasUnheard` and `ViewersWhoAskedTwoFrozenEdgesAreNotCountedTwiceWhenBothWake`.
The first of those was seen to fail both ways: it reads 140 viewers for 70 if arrivals are always counted, and 0 if they never are.
