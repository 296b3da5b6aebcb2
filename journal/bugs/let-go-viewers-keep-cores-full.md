# Viewers who were let go kept the cores full

**State:** partly fixed
**Cost:** a victim who has waited 3 s is not shown an edge's last margin, unless that edge is on their route

An independent tester (a model) let other programs take a nearly full core from six edges for 6 s. In three runs of six, under nine tenths were fed again 20 s later, and players opened 15,000 connections.

**Cause.** Each refusal of a victim named another edge, whose connection the player does not keep. Those handshakes took the idle time that a lowered room waits for.

**Fix.** A victim who has waited over 3 s is told no other edge while the map shows none with room. A player that closes a waiting connection calls nobody else while no other edge has room.

In one run before and one after, on a crowded machine, players opened 10,641 and 2,341 connections. The core was 98% and 74% busy in the 10 s after the others had left.
Both fed everybody again in time, so these runs do not show that the fault is gone. Handshakes still count against the idle time.

**Tests.** `Admitting.AVictimWhoHasLongWaitedIsSentRoundOnlyWhileSomeEdgeHasRoom` and `Admitting.OneWhoStopsWaitingCallsOthersOnlyIfAnotherEdgeHasRoom`.
