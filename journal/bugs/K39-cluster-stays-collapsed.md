# Edges whose processors are full stay collapsed

**State:** open, and much milder in simulation. The run that showed it was not repeated

**Cost:** A node that collapses keeps about a third of its work. Its room [returns within seconds](overload-outlasts-its-cause.md) once the cause has gone

Found by [a run that lost a zone](../zones-on-one-machine.md) under 44,500 viewers on twelve cores. They stayed full after the zone's return, and players opened 555,000 connections.

**Cause.** Three simulated edges that all keep 30% of their cores do the same. An edge's turns grow to 0.4, 0.6 and 0.8 s. It then takes itself for stalled and detaches everybody, before its room has measured a second of backlog.
So the room learns nothing, and takes as many again from its neighbours, as victims, who also put off any verdict. 177 viewers recovered over 1,100 times in 21 s, with no end.

**Fix.** Three turns in a row that are longer than the covered delay, keep the node busy, and end with the loss of its work, are a verdict, whatever victims are expected. A freeze or a stall of the machine is one turn, in which the node is not busy. From 15 to 24 s after the fault, three runs now cut 47 viewers off, where they cut off 1,513. So they have not settled by then.
The first draft did not wait for that loss. It settled in time, but a node with half of its core then kept 26 viewers, where 35 must stay. Going by what got through kept too many, as long turns make frames cheap.

**Not done.** Standbys still follow every new route, and their handshakes are not booked. They take cores in a real cluster, but not from a simulated edge.
Overfull shared cores (K42) and a mass of stops (K78) were not run again, and have no test.

**Test.** `KnownBug.CollapsedEdgesHaveNotSettledAfterFifteenSeconds` is expected to fail. `Shortage.CollapsedEdgesDoNotKeepTakingEverybodyBack` holds what was gained. `Room.ShedsWhenTurnAfterTurnIsTooLongButNotForStallsOfItsMachine` guards against the fix itself. [Other tests](capacity-that-vanishes.md) show that it costs only time, and heals.
