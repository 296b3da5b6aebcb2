# Restoring a bucket closed each lecture edited since the backup for 32 s

**State:** fixed
**Cost:** a restore that changes courses, release or files still closes that lecture for half a minute

An independent tester (a model) found it, in trying earlier fixes. After an edit of the title was undone from a backup, 32 of 40 plays were refused.

**Cause.** The listing marked the lecture as outdated, and the older answer was put aside without clearing that.

**Fix.** The description in hand stays in use if the listing alone told of the change, the read has the listed stamp, and both descriptions have the same courses, release and files. Otherwise refusing is the only safe answer: a restore and a lag look alike, and either description may be the one that closes the lecture.

**Test.** `LaggingStoreTest.ARestoreKeepsALectureOpenIfBothDescriptionsDo`. `ARestoreOfAClosedDescriptionClosesTheLectureAtOnce` guards the other side. The script and its control exit 0.

**Since.** [One order for edits](../order-of-edits.md) has replaced this mechanism.
