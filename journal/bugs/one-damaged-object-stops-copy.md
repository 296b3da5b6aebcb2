# One damaged description in the bucket stopped `lectures copy`

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the fixes to lectures. No later lecture was copied, and the error named none.

**Cause.** The warning of differences read each description in the bucket, and let its error end the command.

**Fix.** The command names that lecture, copies the rest, and then fails.

**Test.** `test_a_damaged_description_in_the_bucket_keeps_no_other_lecture_from_being_copied` in `tests/library/test_bucket.py` failed before the fix. The script and its control exit 0.
