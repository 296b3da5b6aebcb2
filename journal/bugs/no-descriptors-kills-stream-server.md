# Silent connections took a node's last files

**State:** fixed

**Cost:** Availability: a 32nd of the limit on open files, up to 4,096, is not given to accepted connections.

Found by an independent tester (a model). With its admin port full of silent connections, a stream server called a lecture damaged
and aborted.

**Cause.** `Listener` accepted until no descriptor was left, and a disk thread then threw when it needed one.

**Fix.** Listeners leave the highest descriptors to the node. When they reach those, they close strangers who have had a second,
and accept again.

**Tests.** `Flood.OfConnectionsLeavesFilesForTheNodeAndForANewcomer` and `Flood.OfViewersLeavesFilesForTheNode` failed before the
fix. The script exits 0.

**A design that was dropped** before it was built closed a stranger whenever a new socket got a high number. The freed numbers are
low, so the high ones would have filled all the same.

With the later fixes in place, each script and its control exited 0.
