# An edge that restarted with no director kept no reserve

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It came with [the remembered map](K10-director.md). After another edge's death, 16 of 58 screens stood still.

**Cause.** Only the loss of a director set the even share.

**Fix.** Recalling the map sets it too.

**Test.** `Restarts.WithNoDirectorAnEdgeKeepsItsShareOfTheReserve`, which failed without the fix.

The script and its control exit 0.
