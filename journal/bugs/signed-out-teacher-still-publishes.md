# A signed-out teacher's open requests still changed lectures

**State:** fixed
**Cost:** a read of the store for each change and each 8 MiB of an upload. Without a quorum each waits up to 1 s for it

An independent tester (a model) found it. He had sent only their headers before `convoy sign-out`.

**Cause.** The token was judged once, at the header.

**Fix.** Before each write the studio asks the store for sign-outs, and judges the grant again. So one that wakes from a freeze does not go by its old table.

**Test.** `test_requests_that_were_open_at_a_sign_out_change_nothing` in `tests/library/test_studio.py`. It fails on 0.5.0.
