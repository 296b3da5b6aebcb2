# The last edge to stop remembered no other

**State:** fixed
**Cost:** an edge that starts with no director may name edges that left in the 10 minutes before it stopped

An independent tester (a model) found it, in trying [a fix](orderly-stop-spoils-last-map.md). It kept a lone node's reserve, and after a crash 12 of 54 screens stood still.

**Cause.** The memory kept only stream servers that had left. The test stopped the edges together.

**Fix.** It keeps every node that has just left.

**Test.** `Restarts.AfterAnOrderlyStopOfEverythingAnEdgeStillKnowsEveryNode` now stops the edges in turn, and failed without the fix.

The script and its control exit 0.
