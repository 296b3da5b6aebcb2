# A lecture stays open while a store's reads lag behind the edit that closed it

**State:** partly fixed
**Cost:** format: `changed` has the field `closings`, which earlier releases ignore and drop. While reads lag behind such an edit, the lecture is refused to everybody

A developer (a model) noted it, and an independent tester (a model) pointed out that it is a wrong answer. It needs a store whose reads can be older than a finished write. Students were admitted for up to twice as long as the lag, after `lectures edit` has returned.

**Cause.** The log names the lecture, but not the description that was written. A read that gives the one in hand looks like a change that the node has already read.

**Fix.** The log gives the number of each edit that removes a course or puts off the release, and a number that no description has for a removal. A node sets aside a description that lacks it, as it does any older one.

**Left.** Where the read of the log lags, a node gets the very answers of a store with no edit, so nothing can mend that. Nor does the fix cover a node that starts during the lag, a lag of over half a minute, or a writer of an earlier release.

**Tests.** `LaggingStoreTest.ALectureIsRefusedWhileReadsLagBehindTheEditThatClosedIt`, and `test_a_read_that_lags_keeps_no_closed_or_removed_lecture_open`, which failed without the fix.
`KnownBugOfALaggingStore.ALectureStaysOpenWhileTheLogLagsBehindTheEditThatClosedIt` is expected to fail.
