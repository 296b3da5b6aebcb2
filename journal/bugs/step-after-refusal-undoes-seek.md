# After a final refusal, a step by one frame undoes the seek before it

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The bar went back to the old place, and Play started there. No acknowledged place was lost.

**Cause.** `Controls.stepFrame` counts from the picture of the viewing that the refusal ended.

**Fix.** The session says which frame is pictured, by the rule that gives its position.

**Test.** "a step by one frame counts from a seek, after the lecture was closed for a moment" in `web/test/browser/watching.test.ts`, which failed before the fix.
