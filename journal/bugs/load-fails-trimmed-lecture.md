# `convoy load` reported broken promises for a trimmed lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. On a sound cluster it counted "frame 250 at the socket, where 0 was due".

**Cause.** The tools knew only the recording's length. `bench` and `sim` shared the mistake.

**Fix.** The trace gets both bounds from the library. The player keeps its plays, seeks and skips within them, as do the checkers and the simulator.

**Test.** `Bench.KeepsToATrim`.
