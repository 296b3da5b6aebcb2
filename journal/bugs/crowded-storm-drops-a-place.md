# With eight viewings of one lecture, a place is gone that the storm's checker expects

**State:** fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0
**Cost:** none. What is left is [a limit](../../docs/positions.md#which-device-owns-a-position) of the order

Found by `Storm.NoStepOfAClockLosesAPlace` beyond its usual seeds: 2 of 1,200 on release 0.6.0, and 3 of 1,200 with rows. The message is "viewing N has sequence 0 after M". Those three had two causes.

**A loss, which is fixed** (seed 949). A record was written while all clocks were 176 days fast. They then stepped to 146 days slow, and one replica got a new disk.
A record from the future is dated anew, by the latest day that the shard has seen. The new disk reckoned that day just before it took its peers' paced clock, so for one exchange it had only the slow one.
A read in that moment dated the record 146 days back, and it expired when the clocks were mended. Now a disk names no such day until it has its peers' time.

**A wrong order, which is left** (seeds 632 and 810). The row is there with its acknowledged save, but counts as the fifth latest, so it is not offered until its viewing saves again.
Its edge's clock was days behind another's, so only a replica could date the save after the other rows. It kept the time of its viewing's previous save.
By reading, a lagging replica made the row, and the others had it from that one before the save itself came, which they then took for a repeat.
The storm's edges go by their own clocks. A real one does so only just after its start.

**Tests.** `ClockSteps.ANewDiskDatesNothingAnewByClocksThatHaveSteppedBack`. For the order, `STORE_FIRST_SEED=632 STORE_SEEDS=1 build/store_test --gtest_filter='Storm.NoStep*'`, for as long as no change gives that seed another course.
