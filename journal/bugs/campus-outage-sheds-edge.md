# A 1.5 s outage of one campus cut an edge's room from 7,400 viewers to 34

**State:** fixed

**Cost:** A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost)

Found by an independent tester (a model). The ten viewers at home were let go too.

**Cause.** As in [longer-route-closes-edge](longer-route-closes-edge.md). An outage was recognised only if no link at all delivered.

**Fix.** The same. One viewer who is spared clears the edge.

**Test.** `OthersTrouble.ACampusOutageCostsNobodyTheirPlace`. It failed before the fix. The script and its control exit 0.
