# A slow listing, or a slow completion of an upload, failed the command

**State:** fixed
**Cost:** a store that freezes during a listing is known to be away only after 30 s

An independent tester (a model) found it. A store that took 6 s to begin a listing, or 150 s to complete an upload, was given up on at every attempt.

**Cause.** Each read had 3 s, however often it was repeated. The blanks that a store sends while it completes were below the least speed.

**Fix.** A page has 30 s, a command's read gets twice as long at each repeat, and any byte keeps a completion alive.

**Test.** `PaceTest`, and `test_a_command_waits_for_slow_answers` in `tests/library/test_bucket.py`.
