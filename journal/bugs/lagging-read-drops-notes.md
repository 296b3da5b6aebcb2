# A read that lagged made the studio delete notes unread

**State:** fixed
**Cost:** one more request for each object that a bucket lacks; a new field in `figures/ID`

An independent tester (a model) found it. Six students watched, and the figures stayed blank.

**Cause.** A listed batch that a read missed was deleted with those that were filed.

**Fix.** A bucket's object is absent only if it is not listed either. A batch that was not read is never deleted. That alone would still lose it, as the sender's later batches raise the number below which all count as repeats. So the figures note the numbers that were skipped.

**Test.** `ViewingArchiveTest.ABatchThatAReadMissesCountsLaterAndOnce`.
