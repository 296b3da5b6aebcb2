# A power cut emptied the file that `lectures original` had written

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. The operator saved an original and removed its lecture. After a cut 8 s later, the file had 0 bytes.

**Cause.** Neither the file nor its folder was synced.

**Fix.** Both are.

**Test.** `test_an_original_is_on_the_disk_when_the_command_ends` in `tests/library/test_own_library.py`.
