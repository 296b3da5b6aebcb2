# In a frame as wide as a phone, a choice was cut off and then covered

**State:** fixed
**Cost:** none

Found by an independent tester (a model). At 360 px the label was wider than its button, and the player's own notice lay over it.

**Cause.** The choices could take only half the width and did not wrap. The notice and the choices shared the top of a small picture.

**Fix.** The choices may take the whole width, and wrap. In a narrow player a question moves them down, and its notice drops the button that repeats one of them.

**Test.** "a frame as wide as a phone shows both choices whole" in `web/test/browser/frames.test.ts` passes in both browsers. Its first form measured too early and failed with the fix too. Its final form was not run without the fix. The tester's script now exits 0.
