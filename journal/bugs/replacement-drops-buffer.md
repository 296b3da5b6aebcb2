# A replaced or trimmed lecture stopped with its buffer unplayed

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A student on a shared stream had 11 s in hand, and was stopped at once.

**Cause.** `Viewing.onRefused` let the buffer play after every final refusal but this one.

**Fix.** The exception is gone.

**Test.** `web/test/failures.test.ts`, "a replaced lecture plays its buffer, and then stops and says so".
