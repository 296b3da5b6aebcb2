# `lectures remove` left the original if its first read lagged

**State:** fixed
**Cost:** none

It was a lead from reading, which a test then showed. The command exited with 0, and the teacher's file stayed in the bucket for good.

**Cause.** A 404 for the description meant that there was no original to record. The next read found the lecture, and removed it.

**Fix.** A 404 is checked against a listing, and read again. If both lack the lecture, nothing is removed.
The record of a deletion also stays while reads still show the deleted lecture, which used to pass for another that needs the original.

**Test.** `test_a_removal_deletes_the_original_though_its_first_reads_lag` in `tests/library/test_own_library.py`, and `SweepTest.ADeletionIsNotOverWhileReadsStillShowItsLecture`.
