# A move to a bucket dropped figures and summaries

**State:** fixed
**Cost:** a small note in the bucket for each object that is copied

An independent tester (a model) found it. `lectures copy` exited with 0, and the figures were blank.

**Cause.** It knew only of lectures and originals.

**Fix.** One table lists the kinds of object, the copy goes by it, and a folder refuses any other kind. A note of what was last copied tells which side has changed. If both have, the command fails, as totals cannot be merged. A studio repeats its erasures after each copy.

**Test.** `test_a_copy_brings_all_that_studios_keep_and_fails_if_any_stays_behind` in `tests/library/test_bucket.py`.
