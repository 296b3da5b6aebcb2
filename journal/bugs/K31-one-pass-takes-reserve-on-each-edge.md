# One pass takes a stream from the reserve on each edge

**State:** fixed

**Cost:** While the reserve is in use, each edge hears up to 128 claims a second, of 28 bytes, from every edge. With no director, an edge that claims keeps a link to each other edge until 10 s after its last claim

Shown again by an independent tester (a model). In a full cluster, a student who was playing sent `recover` with her pass to two more edges, and both served her.

**Cause.** Each edge judges a pass alone, and a copy looks like a failover. [The earlier entry](pass-serves-another-viewing.md) says why no shared count may come before a recovery, and what was tried.
A student can collect a pass for each of 16 connections, so the true bound is 16 streams on each edge.

**Considered, and not built.** An edge could give one student at most two streams from its reserve. That lowers the bound, but leaves the case above as it is, which takes one on each edge.
And the third screen of an honest account would be left with nothing after one ordinary crash in a full cluster, [which is itself a bug](tabs-started-together-share-one-pass.md).

**Fix.** Admit first and count afterwards. While its reserve or its servers' is in use, an edge *claims* each pass that it has honoured and has fed for a second. The director only passes claims on to all edges, and keeps nothing.
An edge that feeds the same pass gives it up, or claims it back if its own request is the better: the later one, or of two equal ones the first admitted. No victim waits for any of that.

An edge claims only for a viewer whose TCP still answers, as a player may have hung up unheard and gone back to its first edge.
A pass that has lost three times on an edge, each within a minute of the last, is a newcomer's there. One loss proves nothing: an edge that its viewer cannot reach loses the pass too.

**With no director.** We had argued that edges then hear nothing of each other. That was wrong, as an independent reviewer (a model) pointed out: they already ask their witnesses.
An edge that hears no director now sends its claims to every edge of its last map, on the witnesses' port. An edge that still has a director answers with its own claims on that link.
Nothing confirms that all have heard, so each such claim is made once more when a director is back. Nothing is sent unless a pass is being claimed.

**Considered: passing claims from witness to witness.** Each edge chooses its four witnesses by a hash, so in a large zone about 2% are nobody's, and each claim would arrive four times. Sent directly, an edge receives the bytes that a director would have sent it.
One edge could stand in for the director, but the reserve is in use just when some edge is dead.

**What is left** is a limit. A copy lasts about two seconds, three times a minute, and as long as a cut between the two edges if there is no director either. A copy that takes no frames still holds a place on each edge.

**Test.** Three tests of `ACopiedPass` fail without claims, and `WhoseViewerIsOutOfReachEndsNothing` guards against them. The tester's script passes.
`FeedsOneConnectionWithNoDirector` and `IsFoundOnAnEdgeThatAloneHearsNoDirector` fail without the direct claims, and `IsClaimedAgainWhenAnEdgeThatReachedNobodyIsBack` guards against them.
