# An edge that was cut off from a few of its viewers kept their slots

**State:** fixed

**Cost:** While any sampled viewer has been silent for 1.2 s, the edge asks the kernel about one connection of each stream, a few times a second

Found by an independent tester (a model), by reading, and shown in the simulation. It was not run on real processes. With two edges and 20 servers, a campus with a sixth of the viewers lost its way to one edge. Some had no frame for 16 s.

**Cause.** The edge looked for unreachable viewers only when they were a quarter of its own, as the reserve was thought to absorb fewer. One server's worth can be much less than that.

**Fix.** It looks when any of its sample is silent. As before, it frees slots only if the servers have no second ones. The sample has 64 links, so a share of a few in a hundred can still be missed.

**Test.** `Shortage.AnEdgeThatIsCutOffFromAFewOfItsViewersFreesTheirSlots` fails without the fix.
