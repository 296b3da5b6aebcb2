# With eight viewings of one lecture, a place is gone that the storm's checker expects

**State:** open
**Cost:** not known

Found by `Storm.NoStepOfAClockLosesAPlace` beyond its usual seeds: 2 of 1,200 on release 0.6.0 (190 and 674), and 4 of 1,200 once it drew `add-shard` (315, 1079, 1091 and 1197). The message is "viewing N has sequence 0 after M".

**Cause.** Not traced. Retention hid and dropped nothing in the four that were watched, and 315 changes no layout. That leaves the choice of the place that a full record pushes out, or the checker's rule for it.

**Test.** `STORE_FIRST_SEED=315 STORE_SEEDS=1 build/store_test --gtest_filter='Storm.NoStep*'`, for as long as no change gives that seed another course.
