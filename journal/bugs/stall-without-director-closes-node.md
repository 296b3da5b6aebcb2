# With no director, room that a node gives up at a stall does not come back

**State:** open

**Cost:** none

Found by an independent tester (a model). Three zones were full with 60 viewers, the director died, and each stream server in turn stalled for 4 s. The empty cluster then admitted 50.

**Cause.** [The fix for a returning zone](returning-zone-gives-reserve-away.md) takes a stalled node's last load off its level, and only a director restores that.

**Why it stays.** No fix was tried: the forfeit should run out. The bug that it replaces took one fault fewer, and stranded admitted viewers.

**Test.** `tests/open_bugs/core/stall-without-director-closes-node`.
