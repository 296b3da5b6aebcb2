# An edge that restarts with no director serves nobody

**State:** open
**Cost:** none

The page on failures listed it as a limit. The edge waits for a map until a director is elected.

**Cause.** It learns the stream servers only from the director's map, which it keeps only in memory.

**Fix.** None was tried, for lack of time. The edge could keep its last map on disk, or ask the other edges for theirs.

**Test.** `KnownBug.AnEdgeThatRestartsWithNoDirectorFindsTheStreamServers`, which is expected to fail.

No script was run for it.
