# A lecture stays open while a store's reads lag behind the edit that closed it

**State:** fixed
**Cost:** while reads lag behind such an edit, the lecture is refused to everybody

A developer (a model) noted it, and an independent tester (a model) pointed out that it is a wrong answer. It needs a store whose reads can be older than a finished write. Students were admitted for up to twice as long as the lag, after `lectures edit` has returned.

**Cause.** The log names the lecture, but not the description that was written. A read that gives the one in hand looks like a change that the node has already read.

**Fix.** The log gives the number of each edit that removes a course or puts off the release, and a number that no description has for a removal. A node sets aside a description that lacks it, as it does any older one.

**Then.** Where the log lagged too, a node got the very answers of a store with no edit. [One order for edits](../order-of-edits.md) replaced `closings`, and the command now tells the edges through the director.

**Tests.** `LaggingStoreTest.ALectureClosesWhileTheLogLagsBehindTheEditThatClosedIt` and `test_a_closing_is_in_force_when_its_command_returns_although_every_read_lags`.
