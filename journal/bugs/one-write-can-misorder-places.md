# A lagging replica, or an edge that had just started with a wrong clock, can put the earlier place first

**State:** fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0
**Cost:** the order of two places. Both are offered, and Play takes the first place back. A save that comes before its edge has heard two replicas takes a read first

The seeded races found it, and an independent reader (a model) filed it. A claim is delayed, and reaches a replica that has missed the first place's later saves. That replica gives it the lead, and the merge keeps the higher rank.
Two saves that cross may go either way too.

**Cause.** Each replica decides alone whether a save leads. [A veto was considered](../rows-checked.md#limits). To the replica that lags, the late claim looks just like one that is in time, so only a second write could ask the others.

**The edge's clock.** Until it had heard the replicas' clocks, an edge dated saves and gave stamps by its own. One that was an hour fast beat later saves, and passed erasures.
It now gives no stamp until then, notes when a save came by its steady clock, and dates it when it writes. A replica is asked for its clock before anything else, and tells it while it catches up too.

**Tests.** `Ownership.AnEdgeThatHasJustStartedDatesNoSaveByItsOwnClock` fails if the edge goes by its own clock. `Ownership.NoOutageLosesAPlace` allows a wrong order in 2% of its races. Half of their edges have a clock that is an hour wrong, and about 30% of the races used to be excused for that. None is now.
