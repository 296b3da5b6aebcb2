# The return from HLS unmuted a lecture, and dropped its speed

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A muted lecture at 1.5x began to sound at 1x with no touch.

**Cause.** Nothing read back what the student had chosen in the browser's own controls.

**Fix.** On leaving HLS, its muting, its volume and the nearest offered speed become the student's preferences.

**Test.** `web/test/browser/fallback.test.ts`, "the usual player takes over what was chosen in the browser's controls".
