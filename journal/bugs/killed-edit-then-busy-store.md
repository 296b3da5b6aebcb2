# After an interrupted edit, a busy store stopped that lecture

**State:** fixed
**Cost:** if a writer dies between its write and its count, and the store then fails, nodes go by the old description until it is back

An independent tester (a model) found it, in trying the fixes to lectures. [The fix for damaged descriptions](damaged-description-opens-early.md) caused it.

**Cause.** An abandoned write stays in the log, so its description is read at every scan. One failed read dropped the lecture, as if it were known to have changed.

**Fix.** The scanner tells what has changed from what is only suspected, and keeps the latter if it cannot be read.

**Test.** `test_an_outage_of_the_objects_alone_keeps_what_is_known_not_to_have_changed` in `tests/library/test_bucket.py` failed before the fix. The script and its control exit 0.
