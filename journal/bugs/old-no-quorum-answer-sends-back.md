# An old `no_quorum` sent viewers back after the store had returned

**State:** fixed
**Cost:** in a real outage a stalled screen waits for one more answer, at most 1 s

An independent tester (a model) showed it. A short silence in the seconds after an outage cost 30 s of the lecture. `goes-back-after-store-has-returned` is the same bug.

**Cause.** The players acted on the latest answer, however old.

**Fix.** Only an answer from since the stall began sends a screen back. After a silence, its save must also have been sent since.

**Test.** "an answer from before the stall sends nobody back" in `tests/scenarios/places.txt`, which both players run. "a stalled screen does not wait again for a store that has just had no quorum" asserted the bug, and now expects the wait.
