# A second `lectures copy` said nothing of what was removed or postponed meanwhile

**State:** fixed
**Cost:** a second copy reads each description

An independent tester (a model) found it. Both lectures were open after the move.

**Cause.** A copy leaves alone what is there, and compared nothing.

**Fix.** It warns of each lecture that the folder has removed, or describes otherwise. It still changes neither: the bucket's
version may be the newer one.

**Test.** `test_a_second_copy_tells_what_it_does_not_carry_over` in `tests/library/test_bucket.py`, which fails with the
program of 3915fcf. The script and its control exit 0.
