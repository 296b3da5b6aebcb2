# Victims wait for good beside a drained edge that is running and empty

**State:** fixed
**Cost:** an edge that was reported as drained can have viewers again, until another edge takes them

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger.** One of two edges is drained, as for maintenance. The other is killed.

**Expected.** The viewer goes on within 3 s at the drained edge, as a last resort.

**Got.** Her picture stands still for all the 20 s that are watched, and the player reports that the cluster is unreachable.

**Runs.** 3 of 3. The control passes: the edge is undrained first.

**Cause.** She dials only the dead edge, so her route seems to leave the drained one out. By reading, src/roles/edge/viewers/connections.cpp would refuse her there as `draining`. O5 says that a drain holds, so stating this limit would also do.

**How ordinary.** One crash during maintenance of two edges.

**Fix.** Beside a lone edge, routes name one that an operator has drained, as a fallback. That one then serves a failure's victims.
That needs no director. It still refuses newcomers, and hands the victims over when it can.
A first try sent each victim away once, as a severed edge does. After a kill they then took up to 4.6 s.

**Test.** `BesideADrainedEdge.TheLastEdgesVictimsGoOnThereAndLeaveWhenItIsBack`.

**Left.** If two or more edges take viewers and all fail at once, no route names the drained one.
