# One node's return put long-dead edges back in the map

**State:** fixed
**Cost:** an edge that was lost with most others gets the map, and any order, up to 4 s after it returns

An independent tester (a model) found it, in trying earlier fixes. Seven of eight edges and a stream server were frozen. When the server woke, the dead edges were in the map for 4 s, and starts waited that long.

**Cause.** [The fix for a returning director](returning-director-refuses-plays.md) guessed that all who were lost together had lived, and told everybody.

**Fix.** The map shows only nodes that have been heard. A returning edge is not given it until the others are back or have had their time, and keeps its own.
Putting back only the stream servers was considered: in a large cluster an edge's 24 could then all be dead ones.

**Test.** `Directors.PutNoDeadEdgeBackWhenOneOfTheLostNodesReturns`, which failed without the fix.

The script and its control exit 0.
