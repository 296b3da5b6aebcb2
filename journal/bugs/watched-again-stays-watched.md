# A lecture stayed "Watched" when it was watched again

**State:** fixed

**Cost:** [look-up-removes-watched](look-up-removes-watched.md) was open again, until saves named what was played

Found by an independent tester (a model). A student finished a lecture, looked up one moment, and then watched from the start.

**Cause.** The new viewing replaced the look-up's place, so the one at the end stayed, and counted.

**Fix.** That of [look-at-end-marks-watched](look-at-end-marks-watched.md).

**Test.** `web/test/browser/screens.test.ts`, "a look at a lecture's end does not hide later progress".
