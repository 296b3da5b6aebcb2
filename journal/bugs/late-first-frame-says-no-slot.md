# A first frame that misses the player's deadline is called a lack of slots

**State:** fixed
**Cost:** none

An independent tester (a model) found it, with [a player that gave its edge too little time](player-starves-edge-of-time.md). An empty cluster answered `no_slot`.

**Cause.** At the deadline `SourcePool::tend_opening` knows a server that cannot read and one that is silent. For a server that is in touch and has not answered yet, it names the servers' tightest resource.

**Fix.** The answer is `edge_full` with the [cause](../true-messages.md) `slow_stream_server`, unless a server has refused this stream or none had room for it: the last one asked in a full cluster is late too. An overloaded server may also be late, so these players stay in the count that spaces retries.

**Test.** `Admitting.AFirstFrameThatMissesThePlayersDeadlineIsNoLackOfSlots` was the expected failure.
