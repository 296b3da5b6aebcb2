# An edge that reached only some stream servers told players to wait

**State:** fixed

**Cost:** While a dead server is still in the map, players of a full cluster ask several edges

Found by an independent tester (a model). Plays got `no_slot` with 180 of 480 slots free, and victims took up to 3.1 s.

**Cause.** An edge took its own lack of slots for the cluster's, unless it reached no server at all.

**Fix.** While a server of the map does not answer it, it says `edge_full`, and its victims retry after 200 to 400 ms. It still keeps its share of the map.

**Test.** `Failure.AnEdgeThatReachesOnlyFullServersDoesNotSpeakForTheOthers`. It failed before the fix. The script and its control exit 0.
