# After an edge's stall, a routine save can wait over a second

**State:** open
**Cost:** One save took 1.012 s. No position was lost

An independent tester (a model) found it, once, in [the audit's](../audit-checked.md) `stalls`. An edge stood still for 0.59 s. A save that was sent 0.36 s before it woke was answered 0.65 s after that.

**Cause.** By reading. A crowded edge may keep a routine save's answer back for the viewer's next frames. `PositionWriter` allows that for 735 ms from when it reads the save, which covers an earlier delay of only 265 ms.
So a stall of 0.6 s can make it about 1.3 s. No screen waits for such an answer.

**Test.** None. The audit's limit stays at 1 s.
