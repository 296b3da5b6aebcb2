# After a loss of data, an old disk's place went before a later save from HLS

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The student had watched to 0:32 on HLS, and a disk that came back made 0:07 the first place.

**Cause.** HLS never took the stamp that `start` gives, so its first save had no date, and got the lowest rank.

**Fix.** [Both ways of playing now share one sitting](../one-sitting.md). It keeps that stamp for whichever viewing comes next.

**Test.** In `web/test/sitting.test.ts`, "the first save has a stamp, and names its recording".
