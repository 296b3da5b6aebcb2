# A read that lagged during a listing was never repeated

**State:** fixed
**Cost:** after a start a node lists the bucket twice, and reads up to 200 descriptions 11 times in half an hour

An independent tester (a model) found it, in trying earlier fixes. An edge that started within 3 s of an edit kept a closed lecture open, for up to an hour.

**Cause.** The log and the listing were two paths, each with its own idea of what had been read, and only the log's repeated a read. The listing also stored its stamps before it had read, so a failure between the two could hide an edit. `other-edit-drops-unchanged-lecture` has the same root.

**Fix.** Both now only note what must be read, and a note stays until a read answers it. One function takes every answer, and the catalogue is derived from the result. A lecture is read again at doubling intervals if it changed, if its read differs from the listing, or if the log names it when a node cannot follow the log, as the listing may lag too. The intervals now reach half an hour. While the lag lasts a node still goes by the old description, as one that was running does. Refusing a read that differs from the listing was weighed: it would fail `convoy lectures` whenever an edit fell between the two.

**Test.** `LaggingStoreTest.AStartDuringALongLagOfReadsAndListingsHidesNoEdit` and `AReadThatLagsBehindAListingIsRepeatedWithoutALog`. `AFailureAfterAListingHidesNoEdit` passed before the fix too: an outage was handled, and only another exception, such as a lack of threads, would have hidden the edit.

**Since.** [One order for edits](../order-of-edits.md) has replaced this mechanism.
