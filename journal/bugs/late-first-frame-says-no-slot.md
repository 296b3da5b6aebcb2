# A first frame that misses the player's deadline is called a lack of slots

**State:** open
**Cost:** none

An independent tester (a model) found it, with [a player that gave its edge too little time](player-starves-edge-of-time.md). An empty cluster answered `no_slot`.

**Cause.** At the deadline `SourcePool::tend_opening` knows a server that cannot read and one that is silent. For a server that is in touch and has not answered yet, it names the servers' tightest resource.

**Fix.** None was tried. A server whose link is full is late in the same way, and so is the last one asked in a full cluster. `edge_full` would send those players round the other edges, and leave them out of the count that spaces retries. The player is refused either way.

**Test.** `KnownBug.AFirstFrameThatMissesThePlayersDeadlineIsCalledALackOfSlots` is expected to fail.
