# A pick was dated in the platform's future

**State:** fixed

**Cost:** none

An independent tester (a model) found it. With the platform's clock a minute behind, the Deep Linking answer was dated 60 s ahead. By the tester's reading, Canvas takes 30 s.

**Cause.** Launches allow ten minutes between the clocks, but the answer went by the edge's.

**Fix.** The ticket carries the difference that the launch's `iat` showed, and the answer is dated by that.

**Test.** `Picking.TheAnswerIsDatedByThePlatformsClock`.
