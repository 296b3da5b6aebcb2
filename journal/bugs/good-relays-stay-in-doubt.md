# After a second cut from the store, an edge asked a dead relay for a whole shard

**State:** fixed
**Cost:** none

Seed 908 found it. An edge was cut off from most replicas, and later again, just as the only other edge died. Its victims went back, although the store had its quorum.

**Cause.** A relay that was asked and carries nothing is tried last. That stayed true of the stream servers that had served well in the first cut, so they ranked with the dead edge.
Two replicas of one shard were sought through that edge, and the next attempt came after the saves' deadline.

**Fix.** A relay is no longer doubted once the direct way has taken over from it.

**Test.** `Simulation.ASecondCutFromTheStoreSendsNobodyBack` runs that seed, which failed before.
