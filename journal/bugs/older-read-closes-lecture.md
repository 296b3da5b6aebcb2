# A read that lags by two edits closes the lecture

**State:** open
**Cost:** the lecture is refused on that node while the lag lasts, for up to half a minute

An independent tester (a model) found it, in trying earlier fixes. With reads 15 s behind two edits of the title, 14 of 21 plays were refused.

**Cause.** The log marks the lecture as outdated, and an answer older than the one in hand does not clear that.

**Fix.** None: with what the store says, refusing is the only safe answer. The log does not vouch that an edit was harmless, as a writer of an earlier release drops what it says of closings, and the read is known to lag. Going by the description in hand would admit students to a closed lecture. A lag of one edit [could do so](lagging-read-keeps-lecture-open.md).
A fix exists: the log could hold a digest of each write's courses, release and files, and a node that has the same would go on. It was not built, for lack of time.

**Test.** `LaggingStoreTest.AReadThatLagsByTwoEditsOpensNoLectureThatTheSecondClosed` holds the refusal in place. `KnownBugOfALaggingStore.AReadThatLagsByTwoHarmlessEditsClosesTheLecture`, in which the node gets the same answers, is expected to fail. The script exits 1.
