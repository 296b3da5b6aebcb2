# One note that the store could not give stopped a whole copy

**State:** fixed
**Cost:** none

An independent tester (a model) found it. 3915fcf did not have it.

**Cause.** The note was read in a way that takes any failure for an outage.

**Fix.** It is read like a description: if the store lists it and cannot give it, that costs one lecture.

**Test.** `test_a_note_that_the_store_cannot_give_keeps_no_other_lecture_from_being_copied`, which failed without the fix.

The script and its control exit 0.
