# A cached lecture that had been edited stopped when the store could only list

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the fixes to lectures. [The fix for damaged descriptions](damaged-description-opens-early.md) caused it.

**Cause.** A node forgot the tag of each description that it read through the log. The next listing so took it for changed, could not read it, and dropped it.

**Fix.** It keeps the tag of what it read.

**Test.** `test_an_outage_of_the_objects_alone_keeps_what_is_known_not_to_have_changed` in `tests/library/test_bucket.py` failed before the fix. The script and its control exit 0.
