# One pass takes a stream from the reserve on each edge

**State:** fixed while a director is in reach. Open without one

**Cost:** While the reserve is in use, each edge hears up to 128 claims a second, of 28 bytes, from every edge

Shown again by an independent tester (a model). In a full cluster, a student who was playing sent `recover` with her pass to two more edges, and both served her.

**Cause.** Each edge judges a pass alone, and a copy looks like a failover. [The earlier entry](pass-serves-another-viewing.md) says why no shared count may come before a recovery, and what was tried.
A student can collect a pass for each of 16 connections, so the true bound is 16 streams on each edge.

**Considered, and not built.** An edge could give one student at most two streams from its reserve. That lowers the bound, but leaves the case above as it is, which takes one on each edge.
And the third screen of an honest account would be left with nothing after one ordinary crash in a full cluster, [which is itself a bug](tabs-started-together-share-one-pass.md).

**Fix.** Admit first and count afterwards. While its reserve or its servers' is in use, an edge *claims* each pass that it has honoured and has fed for a second. The director only passes claims on to all edges, and keeps nothing.
An edge that feeds the same pass gives it up, or claims it back if its own request is the better: the later one, or of two equal ones the first admitted. No victim waits for any of that.

An edge claims only for a viewer whose TCP still answers, as a player may have hung up unheard and gone back to its first edge.
A pass that has lost three times on an edge, each within a minute of the last, is a newcomer's there. One loss proves nothing: an edge that its viewer cannot reach loses the pass too.

**What is left.** A copy lasts about two seconds, three times a minute. With no director it lasts until one returns. A copy that takes no frames still holds a place on each edge.

**Test.** Three tests of `ACopiedPass` fail without the fix, and the fourth guards against it. The tester's script passes. `KnownBug.WithNoDirectorAPassIsOwedAStreamOnEveryEdge` is expected to fail.

**Why it stays without a director.** Edges then hear nothing of each other. An edge that is shown a pass has received the same bytes whether the first edge has died or still feeds it, and it must admit in the first case.
The claims could go through the stream servers or the store instead, which would leave the same hole whenever those are the ones out of reach. It takes a full cluster, no director and a signed-in student who copies her pass, all at once, and `convoy sign-out` ends it with no director.
