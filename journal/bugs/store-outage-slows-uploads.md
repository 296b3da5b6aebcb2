# Without a quorum, an upload waited a second for each part

**State:** fixed
**Cost:** until a studio hears that the store is back, which it asks every second, it may store parts other than the last for a teacher who has just been signed out

An independent tester (a model) found it. 96 MiB took 13 s in place of 1 s.

**Cause.** Each part waited for a question about sign-outs to fail.

**Fix.** While the store's latest answer is a failure, only the last part waits, as only that can make a lecture. Every other change still asks.

**Test.** `test_an_uploads_parts_do_not_each_wait_for_a_store_that_is_down`.
