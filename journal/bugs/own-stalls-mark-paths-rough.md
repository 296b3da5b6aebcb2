# An edge's own stalls mark its viewers' paths as rough

**State:** open

An independent tester (a model) found that messages rose by 60% on an edge that was short of time, and that 41,000 viewers were still collapsed two minutes after arrivals had ended.

**Cause.** A frame is stamped with the time at which it was due, so a player reports the edge's lateness as its path's. Two such reports make the path rough for 40 s, and a rough path gets shorter messages.

**Tried.** Taking the edge's own delays (`OwnDelays`) off what a player reports ended the rise in simulation. It also made `KnownBug.CollapsedEdgesHaveNotSettledAfterFifteenSeconds` pass without mending [that bug](K39-cluster-stays-collapsed.md),
which showed in 7 of 36 seeds with the change and 8 without. So it waits for a test of that bug that does not rest on three seeds.
