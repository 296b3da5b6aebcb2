# A lecture stays open while a store's reads lag behind the edit that closed it

**State:** open
**Cost:** none

A developer (a model) noted it, and an independent tester (a model) pointed out that it is a wrong answer. It needs a store whose reads can be older than a finished write. Students are admitted for up to twice as long as the lag, after `lectures edit` has returned.

**Cause.** The log names the lecture, but not the description that was written. A read that gives the one in hand looks like a change that the node has already read.

**Fix.** None, and none was tried. A digest of each write in the log would let a node refuse until a read matches it. That would not end the bug:
where the read of the log lags too, a node gets the very answers of a store with no edit.

**Test.** `KnownBugOfALaggingStore.ALectureStaysOpenWhileReadsLagBehindTheEditThatClosedIt` is expected to fail.
