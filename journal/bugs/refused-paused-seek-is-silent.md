# A paused seek that was refused left a blank screen and no word

**State:** fixed

**Cost:** none

Found by an independent tester (a model). It was a lead, with no script.

**Cause.** Every refusal of a paused player counted as one that the buffer hides.

**Fix.** The player says that it is trying again if it has no picture.

**Tests.** "a paused seek that is refused says why the screen is blank" in `web/test/browser/overload.test.ts` failed before the
fix. It answers in place of a full edge.
