# A stalled screen went on while a save of an earlier frame was on its way

**State:** fixed

**Cost:** One more save after a failure that follows a seek closely.

Found by the seeds 355, 415, 795, 1256, 1377 and 1589 of `web/test/random-faults.test.ts`. A stream server failed just after a
seek. The place where the screen would stall was saved, then the seek's first frame. The screen went on with the first
acknowledged, and the store ended a few frames before it.

**Cause.** The gate looked only at the acknowledged position.

**Fix.** It also counts the positions that have been sent since.

**Tests.** "a stalled screen waits for a save of an earlier frame to be replaced" in `web/test/saving.test.ts` failed before the
fix. Seed 346 still fails, and there the judge is at fault: the frames had come in time, and it takes a page that was frozen for
60 s for a stall.
