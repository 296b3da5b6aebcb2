# K14: screens stall when buffers hide demand that has no slot

**State:** open

**Cost:** none

Found by the overload seeds, and on real processes by an independent tester (a model). In a cluster that is short of slots, classes pause and go on from their buffers at double speed. When the buffers run out they are let go.

**Cause.** The player shows the action from its buffer, and only then asks for frames. That request is owed, though it needs more than the viewer had.

**Fix.** None yet. Refusing the request at the edge mends nothing by itself: the player would play on and stall just the same. Both players, the checker and the audit must treat that refusal as the action's, and the old stream must go on until then. I read the code for this and wrote none.

**Test.** `KnownBug.ScreensStallWhenBuffersHideDemandThatHasNoSlot` in the simulation is expected to fail. The overload seeds keep their servers of 100 slots until this is mended.
