# One node with an old config and folder made its shard drop positions

**State:** fixed
**Cost:** one more field in each reply

Found by an independent tester (a model). A node left under a period of 7 days and came back when its peers kept 365. A restored place of 20 days was deleted.

**Cause.** The fix of slow-clock-revives-expired believed the cut-off on any one disk. A node that kept running also carried its cut-off into its next seat.

**Fix.** A stored cut-off counts only as far as two of the three disks have it. A new seat forgets the one in memory.

**Test.** `RetentionPeriod.ANodeThatIsSeatedAgainBringsNoOldPeriodBack`.
