# A closing edit that is logged late closes the lecture to everyone for half a minute

**State:** fixed
**Cost:** none

An independent tester (a model) found it. `lectures edit --remove-course` was suspended between writing the description and the bucket's log, while 16 other edits of that lecture were made. When it went on, the edge refused the lecture to its other course for 32 s. Nothing was lost. With 15 edits it does not show.

**Cause.** `is_from_before` in catalogue.cpp takes the awaited edit to have come after the description that the node holds. Here that description is later, and has dropped the edit, as it keeps only 16. Every read then counts as lagging until the store is taken to have settled.

**Fix.** [One order for edits](../order-of-edits.md): any description at or above the closing's number will do.

**Test.** `LaggingStoreTest.AClosingEditThatIsLoggedAfterManyOthersLeavesTheLectureOpen`.
