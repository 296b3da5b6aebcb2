# In a nearly full cluster, streams never move back to their own zone's idle servers

**State:** fixed
**Cost:** a crowd that arrives during such moves may take a few slots of the reserve

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger** Three zones carry 117 of the 120 streams that they admit. North's two stream servers are drained, and undrained.

**Expected** North's edge moves its streams back "once there is room". That changes no total.

**Got** After 30 s it still takes 32 of its 39 streams from other zones, with 53 of north's 60 slots free.

**Runs** 2 of 2. With 90 streams, all come back.

**Cause** (by reading) `SourcePool::bring_some_home` (`roles/edge/sources/source_pool.cpp`) and `ServerLinks::room_at_home` treat a move as a newcomer's demand. A full cluster leaves an empty server no room for newcomers.

**How ordinary** Maintenance, or a server's return, at the peak.

**Fix.** Where newcomers have no room, a move home may still fill a server to 95%. The director hears the two servers at different times, and meanwhile sees room that is not there.
So an edge makes two such moves a second, or 1% of its streams if that is more.

That alone failed `ZoneReserveInUse.VictimsGetItThoughNewcomersAskForEverySlot`: waiting students took the freed slots, and a zone's loss then stranded a viewer.
So such a move also needs a slot to spare, and 5 s in which each of the edge's streams found a server.

**Test.** `NearSources.StreamsComeHomeThoughNewcomersHaveNoRoom`.

**Left.** While students are being refused, streams stay where they are.
