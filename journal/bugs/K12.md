# An edge that was cut off from the store left its viewers unsaved, if there was no director or no room

**State:** fixed, wherever a stream server reaches the store
**Cost:** stream servers should be let through to the store's port. While a shard is down, each edge makes one more handshake a second with a stream server, for each silent replica

Known from [stranded-edges](../stranded-edges.md). No acknowledged place was lost, but a stream server's failure sent those viewers back.

**Cause.** The only remedy was to move the viewers. An edge cannot tell its own cut from the store's outage, so that took a director, and room on other edges.

**Fix.** The edge looks for another path. An edge that serves anybody reaches stream servers, so it asks them to relay its links to the replicas. A relay copies messages and understands none.
The votes are still the replicas' own, so the store's guarantee owes it nothing, and in a real outage it merely fails too.

Relayed links do not count in the edge's reports. So the director still drains the edge where it can, and the operator still hears of the cut.

| Option | Why not |
|---|---|
| The edge drains itself | If every edge has the same cut, nobody can play |
| The replica in reach passes saves on | It does nothing for an edge that is cut off from all three |
| Another edge passes saves on | Edges have no port for nodes |

**What is left.** Saves fail for the first 1.5 s of a cut, and are sent again. With no director, a stream server's failure in that time still sends viewers back.
If the edge's stream servers are cut off from the store too, only the drain helps: `KnownBug.AnEdgeWhoseRelaysAreCutOffTooKeepsItsViewersUnsavedWithNoDirector` is expected to fail.

If the others have no room either, no node that can serve those viewers has a path to the store, so no fix is possible.

With room but no director, we tried letting an edge drain itself while it reaches no shard. That emptied the edge in the expected failure. But every edge sees the same in an outage of the store, and then none of 30 newcomers
could play: `Stranded.WithNoDirectorAndNoStoreEveryEdgeStillTakesNewcomers`. It was not kept. Only a player could find out, by asking a second edge while it plays. That is a new exchange for both players, and was not tried.

**Tests.** `Stranded.AnEdgeSavesThroughStreamServersWhileThereIsNoDirector` and `…WhileTheOthersLackRoom` were the expected failures. They now also cut all three replicas, and kill a stream server.
