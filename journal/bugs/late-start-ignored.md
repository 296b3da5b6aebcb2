# A `start` that was set after the load did nothing

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A page set it at `ready`, and the lecture began at 0:00.

**Cause.** Only a load read it.

**Fix.** A loaded lecture that has not played takes it at once.

**Tests.** "a `start` that is set after the load and before the play applies" in `web/test/browser/interface.test.ts` failed
before the fix. The script and its control exit 0.
