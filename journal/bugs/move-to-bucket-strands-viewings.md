# A move to a bucket left summaries that `erase` never reached

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After the move and `erase`, the student's summary was still in `library.folder`.

**Cause.** [The copy left them out](copy-loses-figures-and-summaries.md), and no studio read the folder again.

**Fix.** A studio with a bucket also erases and expires what is left in its own folder, and the copy tells the operator to delete it. Deleting it in the copy was rejected: trying a bucket out would strip the live cluster.

**Test.** `test_a_copy_brings_all_that_studios_keep_and_fails_if_any_stays_behind` in `tests/library/test_bucket.py`. `ViewingArchiveTest.AnErasureReachesWhatAMoveToABucketLeftInTheFolder` covers the folder.
