# After a lone edge's outage, a distant store was called `no_quorum`

**State:** fixed
**Cost:** if the store really lacks its quorum then, going back takes up to 1 s longer

An independent tester (a model) showed it. The replicas were 50 ms away, and could not be dialled anew in 300 ms.

**Cause.** A victim's save gets only 300 ms in a known outage, and the edge took its own for the store's.

**Fix.** For a second after it last heard no stream server, an edge answers a failed save with a ticket, unless a sound witness has just said that it reaches no quorum either.

**Test.** `Failure.AnEdgeThatHasJustBeenCutOffDoesNotBlameTheStore`.

**Several edges.** The first fix was for a lone edge alone, and trusted the witnesses of any other. Edges that were cut off together have none that knows better. `AmongOtherEdges.OneThatWasCutOffBlamesTheStoreOnlyIfASoundOneDoes` shows that. It was found by reading: a simulation of three such edges sent nobody back, with or without the fix.
