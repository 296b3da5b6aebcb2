# A read that lags by two edits closes the lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying earlier fixes. With reads 15 s behind two edits of the title, 14 of 21 plays were refused.

**Cause.** The log marks the lecture as outdated, and an answer older than the one in hand does not clear that.

**Fix.** [One order for edits](../order-of-edits.md): each edition names its last closing, so a node knows that the description in hand will do.

**Tests.** `LaggingStoreTest.AReadThatLagsByTwoHarmlessEditsLeavesTheLectureOpen`. `AReadThatLagsByTwoEditsOpensNoLectureThatTheSecondClosed` guards the other side.
