# A cancelled upload's key gave a dead address

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The creation got 201, and its first bytes 404.

**Cause.** The search for a repeated creation matched discarded records, which stay for a week.

**Fix.** It skips them.

**Test.** `test_the_key_of_a_cancelled_upload_makes_a_new_one`.
