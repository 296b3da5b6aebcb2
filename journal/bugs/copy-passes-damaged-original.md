# A copy passed a damaged original, and never mended it

**State:** fixed
**Cost:** each original is read twice from the folder

An independent tester (a model) found it. Both runs exited with 0.

**Cause.** No digest was checked, and a part that was there stayed.

**Fix.** An original is checked against its lecture's digest, and then replaces whatever is there.

**Test.** `test_a_copy_checks_an_original_and_revives_none` in `tests/library/test_bucket.py`.
