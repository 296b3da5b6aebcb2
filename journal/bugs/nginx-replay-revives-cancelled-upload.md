# nginx repeats an abandoned creation, and so brings a cancelled upload back as an empty one

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account as far as the fix.

**Promise.** O16, and a DELETE's 204.

**Trigger.** One of two studios freezes. A creation with a `key` is given up, repeated with success, and cancelled. The frozen studio is killed. The course lists the upload again, as `receiving`.

**Cause.** By reading: with `proxy_ignore_client_abort` and `non_idempotent` (9c6cf57c), nginx sends the abandoned request to the other studio, where a cancelled key makes a new upload (55349bd6).

**0.5.0.** The script gives no result, as its repeat times out too. 2 runs of 2. The control kills the studio at once, and passes.

**Fix.** A creation with the key of a cancelled upload gets 410, for the week that its record stays. The page makes a key for each choice of a file.

**Test.** `test_a_creation_that_comes_again_after_its_cancellation_makes_nothing` in `tests/library/test_studio.py`.
