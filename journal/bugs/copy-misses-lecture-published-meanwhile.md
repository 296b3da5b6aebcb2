# A copy left out a lecture that was published meanwhile

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The command exited with 0, and the next upload got the missing lecture's id.

**Cause.** It listed the folder once, at its start.

**Fix.** It copies again if lectures or uploads have changed meanwhile, and fails if they still do at the third pass. What is written to the folder after the command has ended needs
another run, so the manual's steps now stop the studios before the last one.

**Test.** `test_a_copy_brings_what_is_published_meanwhile` in `tests/library/test_bucket.py`.
