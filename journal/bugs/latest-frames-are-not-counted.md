# Frames that were over 300 ms late were not counted as late

**State:** fixed

**Cost:** none

An independent tester (a model) stopped an edge three times for 600 ms. All 100 viewers lost the rate, and `convoy_late_frames_total` stayed at 0. Harmless stops of 280 ms counted 1,992.

**Cause.** A stream that is over 300 ms behind gets a new schedule, and its frames were then timed against that one.

**Fix.** They are timed against the schedule that they missed. The tester's script now counts 1,500.

**Test.** `AnEdgeThatStalls.CountsItsFramesAsLateHoweverLongItStood` fails without the fix. A first version passed without it, as some long messages were due so late in the stall that they were under 300 ms behind.
