# One viewer's slow link made a quiet edge drop the others

**State:** fixed

**Cost:** A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost)

Found by an independent tester (a model). Eight or nine of twelve healthy viewers were let go.

**Cause.** As in [longer-route-closes-edge](longer-route-closes-edge.md). Loss and bytes were summed, so one heavy link outweighed the rest.

**Fix.** The same. Each link has one vote.

**Test.** `OthersTrouble/NarrowWay.CostsTheOthersNothing`, for one viewer and for a campus of 90. It failed before the fix. The script and its control exit 0.
