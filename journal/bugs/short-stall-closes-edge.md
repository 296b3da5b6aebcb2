# After a network stall of 500 ms, an idle edge refused newcomers and dropped viewers

**State:** fixed

**Cost:** A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost)

Found by an independent tester (a model). It showed with small frames, 2 to 4 s after the stall.

**Cause.** As in [longer-route-closes-edge](longer-route-closes-edge.md). The smoothed round trip stayed high for seconds.

**Fix.** The same, made before this was found. The smoothed round trip is no longer read.

**Test.** `Trunks.NorIsAnOutageOfAll` fails on the old code, though its links have no smoothed round trip, so it does not copy this trigger. The tester's script and its control exit 0.
