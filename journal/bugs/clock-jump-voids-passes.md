# An edge that restarted with no director judged passes by its wall clock

**State:** fixed

**Cost:** Each delivery from a stream server is 10 bytes longer

Found by an independent tester (a model). An edge's clock jumped by five minutes, and it restarted while no director ran. When another edge died, it took all the victims for newcomers, and they stood still.

**Cause.** Until a director's welcome, the wall clock stands in for the cluster's. A pass that is over 60 s off is no good, in either direction.

**Fix.** Stream servers that have heard a director pass the cluster's clock on in their deliveries, and such an edge reads and writes passes by that. It serves nobody without a server anyway.
Storing the offset would not survive a jump. Ignoring a pass's age would let old ones into the reserve, and leave this edge's own passes void elsewhere.

If no stream server has heard a director either, or all are of 3915fcf, wall clocks must agree within a minute as before.

**Test.** `Admitting.AnEdgeThatHasHeardNoDirectorTimesPassesByTheServersClock` fails without the fix. The script and its control exit 0.
