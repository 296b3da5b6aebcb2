# After a restore, a once-erased student's only device was superseded

**State:** fixed
**Cost:** none

Found by an independent tester (a model). She had come back after her erasure. Her shard was then restored or put back, and every save was refused.

**Cause.** `had_displaced_it` excused a live record from before the loss only if it had a place and a signed epoch. An erasure has neither.

**Fix.** An erasure whose epoch is from a clock is excused too, if the viewing's ticket is above it and from before the loss.

**Test.** `WentBack.ItDoesSoOverAnErasureThatItFollowed`, and `WentBack.ItGivesWayToAnErasureMadeSince` for the other side.
