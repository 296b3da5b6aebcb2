# With no quorum, players of 0.5.0 and earlier go back although nothing has failed

**State:** a limit of players up to 0.5.0
**Cost:** none

It is known by reading, from [the work on going back](../going-on-unsaved.md). Those of 0.4.0 go back when they are let go or their edge is overloaded. Those of 0.5.0 do so after their own outage.

**Cause.** Their `recover` is the same whether or not a node has failed. They also go back by themselves when a stalled screen's save is answered `no_quorum`.

**Why no edge can mend it.** It has four answers to that save, and silence. `no_quorum` sends them back. A ticket or silence leaves them standing until the quorum returns. `saved` and `superseded` are false, and the second ends their saving.
Edges serve the web player, so a reload ends it.

Nor can an edge refuse them by version. A `play` names none, and theirs are also those of a simple player that follows today's protocol, which must keep working.

**Test.** `Failure.KnownBugAPlayerThatNamesNoEdgeIsTakenForAVictim`.
