# After a final refusal, a step by one frame undoes the seek before it

**State:** open
**Cost:** none

An independent tester (a model) found it. The bar went back to the old place, and Play started there. No acknowledged place was lost.

**Cause.** `Controls.stepFrame` counts from the picture of the viewing that the refusal ended.

**Fix.** None was tried, as no time was left to test one.

**Test.** None.
