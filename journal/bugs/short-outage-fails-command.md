# A one-second outage of the bucket failed most lecture commands

**State:** fixed
**Cost:** a command takes half a minute to report a store that is away

An independent tester (a model) found it. They gave up after 0.2 s.

**Cause.** Commands read with the patience of a node.

**Fix.** A bucket is opened for a node or for a command.

**Test.** `test_every_command_outlasts_a_short_outage` in `tests/library/test_bucket.py`, which fails with the program of
3915fcf. The script and its control exit 0.
