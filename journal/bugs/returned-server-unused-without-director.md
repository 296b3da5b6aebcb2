# With no director, edges never dial a stream server that has come back, so the next crash strands viewers

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger.** One of two stream servers is killed. Two seconds later the only director dies, and that server is restarted. Six seconds later the other server is killed.

**Expected.** Its viewer goes on from the returned server within 3 s.

**Got.** The screen stands still for all of the 12 s watched.

**Runs.** 3 of 3, and once with two servers that were only frozen for 4 s. If the server is back before the director dies, there is no stall.

**Cause** (by reading). Edges dial only the servers of their last map (`Member::choose_stream_servers`, `ServerLinks::follow_directory`). The map on their disk keeps nodes that have just left, for this very reason, but only a restarted edge uses that. Dialling recently known servers would also mend `edge-drops-servers-that-director-cannot-hear`.

**How ordinary.** Three faults, though they may be hours apart. An outage of etcd would do in place of a lone director.

**Fix.** That of [the servers that a director cannot hear](edge-drops-servers-that-director-cannot-hear.md).

**Test.** `PartialMap.AServerThatReturnsWhileThereIsNoDirectorIsUsed`.
