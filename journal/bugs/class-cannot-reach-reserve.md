# In a large, full cluster, a class cannot reach the reserve

**State:** open
**Cost:** none

An independent tester (a model) found it. Forty edges were full, and the director died, and then the edge that held a class of 35. Up to ten of the class stood still until the run ended, although the survivors had room for 190. With the director alive, the longest gap was 2.7 to 3.0 s.

**Cause.** Each of n edges keeps 1/n of the reserve, and companions all get the same two or three successors. A refusal names no edge with room, and an edge that fills up changes no route.

**Tried.** `Router::route_for_page` added one more edge to each band, ranked by the student's own hash. The test below then passed. With a class of 30, on lectures 2001 to 2008, broken promises fell from 36 in eight runs to 1, and runs with any from eight to one. It was not kept: a student whose own edge is a full successor, or the dead edge, still has nowhere to go. It was tried neither with random seeds nor with the web player, which has four choices and may not reach a fifth.

**Most promising.** Leave routes alone, so that companions still meet. When every edge of its route has refused owed demand with `edge_full`, and not `everywhere`, a player goes on at once through all the other edges, in a random order of its own. Nearly every edge has room, so one more try is usually enough. Both players need the list: the web player can fetch `/v1/map` as in `Api.findEdges`, and `EdgeChooser` needs it from its host. Each such viewer opens a stream, which the stream servers' reserve must cover.

**Test.** `KnownBug.AClassCannotReachTheReserveOfALargeFullCluster` in `tests/simulation/overload_test.cpp`. A first version started the class at frame 0 and showed nothing, probably because an unplaced lecture starts on many edges.
