# A window holds too many frames after a queue vanishes, or after a burst

**State:** partly fixed
**Cost:** A fast stream keeps its viewers' longest round trip as a margin: +4.3% at 32 ms and +3.6% at 100 ms, where it ran at +4.5%. So distant viewers merge more slowly. An edge reads each playing viewer's socket state once a second

Known from the audits before 3915fcf.

**Cause.** A queue that has stood for 20 s looks like distance to the player. When it ends, the first quick frame is already the violation, so no report can help.

**Fix.** Frames cannot come sooner by more than the round trip, which the edge's TCP knows. That is now a standing margin. The smoothed figure counts less 40 ms, or delayed acknowledgements would slow every stream.

**What is left.** Behind a proxy the edge measures the proxy. A player's own figure would need a new message, and was not built.

A burst of 25 frames or more has no fix. The window that begins with it may hold 262 frames and the one just after it needs 238, and they differ by the burst. [Seed 719281](seed-719281.md) was a smaller burst, and is mended.

**Test.** `Margins.ALongQueueThatVanishesOverfillsNoWindow` was the expected failure. `KnownBug.BehindAProxyALongQueueThatVanishesOverfillsAWindow` and `KnownBug.ADelayOfMoreThanTheBudgetBreaksTheRate` show the rest.
