# An unused link waits at an edge that is cut off

**State:** a limit. Otherwise open, by design
**Cost:** none

Known from [the work on zones](../severed-zones.md). The page waits until the edge reaches a quorum of the store. Launches, and players with a token of their own, go on.

**Why nothing mends it.** A link opens once. If each side of a cut could open it alone, one link that is shown to both would sign two people in, for the token's life. So at most one side may, and the store's majority is that side.
Giving each link a home edge would only choose another side, and would shut the link whenever that one edge is down.

**Test.** `SignIns.WithoutAQuorumALinkWaitsAndPlaybackGoesOn` requires the wait, and that the link opens afterwards.
