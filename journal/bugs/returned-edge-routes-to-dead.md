# An edge that returned routed students to dead edges for 4 s

**State:** fixed
**Cost:** a director that was cut off together with some edges gives the others a partial map as they return, as 3915fcf did

An independent tester (a model) found it, in trying [a fix](dead-edges-return-to-map.md). 9 of 40 plays waited 4.2 s.

**Cause.** A returning edge was left its old map whenever most nodes had been lost together, though the director had served another edge all along.

**Fix.** Only a director that heard no edge at all doubts its map so. The other cases look the same from the director: most nodes died, or it was on the small side of a cut.
If every edge was lost and only one returns, that one still has its old map for 4 s.

**Test.** `Directors.PutNoDeadEdgeBackWhenOneOfTheLostNodesReturns` now allows 1 s, and failed without the fix.

The script and its control exit 0.
