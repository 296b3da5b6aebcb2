# While viewers were arriving, a longer route closed an idle node for 3 s

**State:** fixed

**Cost:** In the steepest rushes on an edge's unstated link, earlier viewers lose the rate again: see [K16](K16.md)

Found by an independent tester (a model). Ten students a second started on an edge with room for 13,000. When the route grew by 45 ms each way, everybody was refused for 3 s.

**Cause.** A fix for K16 closed the guard at a link's first rise if the load was climbing steeply. Any steady arrivals on a lightly loaded node are such a climb for 15 s.

**Fix.** That guess is gone. At the first rise a longer route and a link that has just filled look the same, so no threshold tells them apart.

In the simulator, with as many newcomers in each second as the link holds, an edge's earliest 25 viewers now have 25 to 75 rate violations, over five seeds. With a third as many newcomers they have none.
On a stream server's link the guess had done harm, which I had not expected: without it they have none in any of the five.

**Test.** `RoomWithALongerRoute.RefusesNobodyInASteepRush` replaces a test that asserted the closure. The script exits 0, on an edge and on a server.
