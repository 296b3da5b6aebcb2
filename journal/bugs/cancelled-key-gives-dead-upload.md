# A cancelled upload's key gave a dead address

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The creation got 201, and its first bytes 404.

**Cause.** The search for a repeated creation matched discarded records, which stay for a week.

**Fix.** At first it skipped them, and made a new upload. That let [a repeated request undo a cancellation](nginx-replay-revives-cancelled-upload.md), so such a key now gets 410.

**Test.** `test_a_creation_that_comes_again_after_its_cancellation_makes_nothing`.
