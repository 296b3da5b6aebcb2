# nginx repeats an abandoned creation, and so brings a cancelled upload back as an empty one

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Promise.** O16, and a DELETE's 204.

**Trigger.** One of two studios freezes. A creation with a `key` is given up, repeated with success, and cancelled. The frozen studio is killed. The course lists the upload again, as `receiving`.

**Cause.** By reading: with `proxy_ignore_client_abort` and `non_idempotent` (9c6cf57c), nginx sends the abandoned request to the other studio, where a cancelled key makes a new upload (55349bd6).

**0.5.0.** The script gives no result, as its repeat times out too. 2 runs of 2. The control kills the studio at once, and passes.

**Test.** `tests/open_bugs/studio/nginx-replay-revives-cancelled-upload`, which is expected to fail.
