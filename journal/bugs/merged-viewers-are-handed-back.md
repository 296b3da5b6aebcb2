# A viewer whose stream has merged can be handed back to an earlier edge

**State:** open
**Cost:** One more handover. No promise broke

An independent tester (a model) found it, once, in [the audit's](../audit-checked.md) `full-edges`. Three viewers were handed from one edge to another at second 8.
The first edge was killed at 21 and restarted at 25, and the second took most of its victims. At 35 it handed 44 viewers to the first, those three among them.

**Cause.** By reading. `Mover` spares a stream that began with a handover. The three had merged into another stream at second 26, and nothing marks a viewer.

Here the move was useful, as the first edge was a new process with room. We did not see a viewer go back to an edge that had shed them, which is what the rule is for.

**Test.** None. The audit's check stays as it is.
