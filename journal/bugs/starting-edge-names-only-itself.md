# A page from a starting edge was refused while other edges had room

**State:** fixed
**Cost:** while a whole cluster starts, a page that has just loaded asks up to four edges where it asked one

An independent tester (a model) saw it in two runs: after a zone's restart that took the director along, and after an edge's restart with no director. Play got `edge_full` with `no_stream_server` at once, and the first frame came about 2 s later.
The refusal was in time, so no promise broke.

**Cause.** An edge serves pages before it has a map, which can take 4 s. Their route then named that edge alone, and it had no stream server yet.

**Fix.** That route also names up to three edges of the map in the edge's folder, or else of its config.

**Test.** `Membership.AStartingEdgeGivesAPageOtherEdgesToAsk`.
