# A second copy left new chapters behind

**State:** fixed
**Cost:** the command now exits with 2 where a change or removal in the folder stays behind

An independent tester (a model) found it. It exited with 0, and said nothing.

**Cause.** It compared a list of fields that had not grown with the description, and at best warned.

**Fix.** It compares whole descriptions. If the folder's descends from the bucket's, it is copied. If neither descends from the other, the command fails. It also fails after over 15 edits, or for a lecture with no history, as it cannot tell then.

**Test.** `test_a_second_copy_brings_any_edit_and_undoes_none` in `tests/library/test_bucket.py`.
