# A crowded edge refused every resume of students whose own edge was cut off

**State:** fixed
**Cost:** such a student is still refused once, and asks again within a second

An independent tester (a model) found it. One of two edges was cut off from the viewers, and still heard the director. The other refused its 16 paused students until the run ended, with 85% of its room free.

**Cause.** A crowded edge declines a seek that shows a pass, as that viewer has a connection to fall back on. One who was paused when their edge failed is no victim, so nothing told the edge that they had none.

**Fix.** It declines a connection once, and names a short wait. A player that has found another edge closes that connection, so one who asks again on it has found none. That holds for 3915fcf's player too.
Having players set `after_failure` was rejected: it would also give those students slots from the reserve.

**Test.** `Admitting.ACrowdedEdgeTakesTheSeekOfOneWhoHasFoundNoOther`.
