# In a large, full cluster, a class could not reach the reserve

**State:** fixed
**Cost:** `refused` has a new field, `also_try`. With no room anywhere, a victim makes up to three more handshakes in each round

An independent tester (a model) found it. Forty edges were full, and the director died, and then the edge that held a class of 35. Up to ten of the class stood still until the run ended, although the survivors had room for 190. With the director alive, the longest gap was 2.7 to 3.0 s.

**Cause.** Each of n edges keeps 1/n of the reserve, and companions all get the same two or three successors. A refusal named no edge with room, and an edge that fills up changes no route.

**Fix.** An edge that refuses a victim names another, picked by a hash of the connection and the request. Both players ask up to three of those after the route's edges, and before one that they suspect, whose silence would use up the round.
Routes are unchanged, so companions still meet while there is room. A page that still runs 3915fcf's player ignores the field.

**What failed.** One more edge in each band of a page's route, ranked by the student's hash, left one run in eight with a broken promise: that edge could be a full successor, or the dead one.
Naming only edges that the map does not show as spent passed the simulation, and failed the script twice. That mark is set at 97% of the room, and among 40 edges newcomers fill 97.5%.
Having players fetch the whole map was dropped on paper. It adds a request in the middle of a failure, and the refusing edge has the map already.

**Tests.** `Overload.AClassReachesTheReserveOfALargeFullClusterWithNoDirector`, which was a `KnownBug`, and three scenarios in `tests/scenarios/refusals.txt`. A first version started the class at frame 0 and showed nothing, probably because an unplaced lecture starts on many edges.
