# A cancelled upload left a part for good

**State:** fixed
**Cost:** one more read for each part

An independent tester (a model) found it. A stalled request ended 13 s after the upload was cancelled.

**Cause.** A late part was taken back only if the record said `discarded`, and the sweep had deleted the record.

**Fix.** A part is written only after a look at the record. A discarded record stays for a week, and the sweep deletes its parts again at the end. The request no longer deletes: in a bucket, a repeat of the same bytes looks like a first write, so it could have deleted a part of a lecture's original.

**Test.** `UploadsTest.BytesThatComeAfterADiscardAreNotStored` and `SweepTest.OnlyWhatWasDiscardedOrLeftUnfinishedLosesItsOriginal`.
