# A removed lecture stopped with video still in its buffer

**State:** fixed

**Cost:** none

Found by an independent tester (a model). It was a lead from reading, and a test in virtual time confirmed it.

**Cause.** The first `not_found` ended the viewing, and a viewer on a shared stream asks at once.

**Fix.** A screen that is playing from its buffer goes on, and asks again when that has run out.

**Tests.** "a removed lecture plays its buffer, and then stops and says so" in `web/test/failures.test.ts` failed before the fix.
The script and its control exit 0.
