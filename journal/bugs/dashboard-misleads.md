# The dashboard misled in five ways

**State:** partly fixed
**Cost:** an edge that has been silent stays out of the totals for about 2 s more

An independent tester (a model) saw these in Chromium, at 69cf4110. A sixth, that the zones' outlook ignored `edge.capacity`, is the director's.

| It showed | Cause | Fix |
|---|---|---|
| A dead zone as a green "survived" | The verdict says only what the others carry | With no node up it is `down`, in `convoy status` too |
| "Fine" 1.2 s after a frozen edge woke | Only a present silence counted | The director's history keeps how many edges were unheard |
| 290 receiving, of 150 viewers, after all edges woke | Handovers followed, and both edges counted each viewer | The new edge counts a stream once the old one's last report of it has lapsed |
| A drained node as "draining", and `undrain` said "unready" | The node's own, older word went before the director's | The tile prefers "drained", and `undrain` waits for the node |
| "TypeError: Failed to fetch" over undated figures | The page kept neither their time nor the other directors | It dates them, and links to the others |

**A wrong guess.** The spike was first put down to players who had asked several frozen edges, so reports just after a silence are left out. Real nodes still showed 296, three seconds later.

**Left.** The spike is now a dip. A viewer who is handed over is in no count of receivers or streams for about 1.5 s, so when all 150 moved at once, one point of the graph was 0.
"Connected" counts both of their connections. If reports named the viewers who are arriving, the director could hold both figures steady. That was not tried.

**Tests.** `web/test/browser/dashboard-faults.test.ts` has every row, with made-up answers for the zone and the second director.
Also `Figures.AViewerWhoIsHandedOverCountsOnceTheOldEdgesReportHasLapsed`, which shows the dip, `ClusterHealth.TheHistoryKeepsWhenAnEdgeWasUnheard` and `ViewersWhoAskedTwoFrozenEdgesAreNotCountedTwiceWhenBothWake`.
