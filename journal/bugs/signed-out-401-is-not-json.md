# A request that a sign-out interrupted got a 401 that was not JSON

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It showed with `convoy sign-out` during an upload's PATCH.

**Cause.** That path used the edges' plain refusal.

**Fix.** It uses the studio's, as the check of the header does.

**Test.** `test_requests_that_were_open_at_a_sign_out_change_nothing`, which now reads the body.
