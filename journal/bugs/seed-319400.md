# Newcomers took the reserve while one of two edges had not measured its room

**State:** fixed
**Cost:** where one edge is larger than all the others together, the newcomers' level rises to its mark by a hundredth a second

Shortage seeds 313003 and 319400 found it. One of two edges failed, and one or two victims found no place for the rest of the run.

**Cause.** The cores were far slower than the list. The fuller edge learnt that first, and stated 81 viewers beside the other's 3,669. No reserve can cover so large an edge, so the director raised the level from 0.5 to 0.9. For two seconds both edges filled by that, to 99 viewers where one holds 97.
Our first guess was that small messages had made the price too low. A trace of the rooms showed otherwise.

**Fix.** The level rises only slowly beyond that of equal edges.

**Tests.** `Shortage.ARushOnSlowCoresLeavesTheReserve`, which failed without the fix, and `Roster.AnEdgeThatLooksFarLargerForAMomentDoesNotOpenTheReserve`.
