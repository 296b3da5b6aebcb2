# A longer route to one edge made the whole cluster refuse everyone

**State:** fixed

**Cost:** A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost)

Found by an independent tester (a model). Healthy edges refused newcomers with 85% of the slots free.

**Cause.** As in [longer-route-closes-edge](longer-route-closes-edge.md). On a stream server one link with a quarter of the bytes was enough.

**Fix.** The same.

**Test.** `OthersTrouble.ALongerRouteToOneEdgeClosesNoServer`. It failed before the fix. The script and its control exit 0.
