# One damaged description in a bucket stopped the whole library

**State:** fixed
**Cost:** two more requests after a read that fails

An independent tester (a model) found it. The store cut that object's body short. Nothing was listed, no node started, and
the lecture could not be removed.

**Cause.** Any object that failed was taken for an outage.

**Fix.** If the store lists the object and then fails it again, it is damaged. A description then costs its lecture. For
`changed`, nodes list the bucket, and the next writer begins a new log.

**Test.** `test_an_object_that_the_store_cannot_give_costs_one_lecture_at_most` in `tests/library/test_bucket.py`, which
fails with the program of 3915fcf. The script and its control exit 0.

The first version asked the store why before it reported anything, and the existing test of a slow store then saw no trouble
within 10 s. A node now reports an outage at once, and asks why at its next scan.
