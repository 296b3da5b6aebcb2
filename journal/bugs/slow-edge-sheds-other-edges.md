# One edge's narrow way in made stream servers drop other edges' viewers

**State:** fixed

**Cost:** A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost)

Found by an independent tester (a model). Up to 40 of 120 viewers on healthy edges were let go.

**Cause.** As in [longer-route-closes-edge](longer-route-closes-edge.md). The server gave every edge the same share to shed.

**Fix.** A server has a `Room` for the way to each edge, which refuses and sheds for that edge alone. It keeps a ceiling only after a rush.

**Test.** `OthersTrouble.AnEdgeWhoseWayInIsNarrowShedsAloneAndItsRoomReturns`. It failed before the fix. The script and its control exit 0.
