# An edge that is cut off from the store keeps its viewers if there is no director or no room

**State:** open
**Cost:** availability: those viewers' places are not saved, and a stream server's failure sends them back

Known from [stranded-edges](../stranded-edges.md). No acknowledged place is lost.

**Cause.** An edge cannot tell its own cut from the store's outage, in which it must play on. Only the director compares edges, and it leaves an edge its viewers
while the others lack room for all of them.

**No fix was built.** These were weighed on paper:

| Option | Verdict |
|---|---|
| The edge drains itself when a replica in reach says that its peers serve | If every edge has the same cut, nobody can play. Without a director it knows nothing of the others' room |
| Move as many viewers as fit | It helps only some, and fills the other edges |
| The replica in reach passes saves on | Sound, with no director and no room needed. It is a new request, and does nothing for an edge that is cut off from all three |
| Another edge passes saves on | It would mend every case, and needs links between edges, which do not exist |

**Tests.** `KnownBug.AnEdgeThatCannotSaveKeepsItsViewersWhileThereIsNoDirector` and `KnownBug.AnEdgeThatCannotSaveKeepsItsViewersWhileTheOthersLackRoom` are expected to fail.
