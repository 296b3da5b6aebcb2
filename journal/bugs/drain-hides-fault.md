# A drained node that was broken counted as ready just after its undrain

**State:** fixed
**Cost:** none

An independent tester (a model) suspected it from reading. `undrain A` and at once `drain B` could then empty the last node that works.

**Cause.** A drained node gave "draining" as its obstacle whatever else was wrong, and the director takes that for ready until the next report.

**Fix.** The drain is the last obstacle that a node names.

**Test.** `Operations.ADrainHidesNoFaultThatWouldKeepTheNodeFromTakingOver` failed before the fix, as neither drained node told of its missing library. There is no script.
