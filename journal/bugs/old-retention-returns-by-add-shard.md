# Two retired nodes' folders and one old config made a new shard drop positions

**State:** fixed
**Cost:** none

Found by an independent tester (a model). Two nodes left under a period of 7 days, which was then raised to 365. `add-shard` used both again, one with its old config, and 5 of 12 places of 20 days were deleted.

**Cause.** [The earlier fix](old-retention-returns-with-node.md) believes a cut-off that two disks have. Each of these still had that of its earlier seat.

**Fix.** A new seat discards the stored cut-off in the same write as the positions.

**Test.** `RetentionPeriod.NorDoTwoThatJoinANewShardThoughOneHasTheOldConfig`.
