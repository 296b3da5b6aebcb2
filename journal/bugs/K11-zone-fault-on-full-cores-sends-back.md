# Viewers went back in zone faults on full processors

**State:** open
**Cost:** none

[Runs on one machine](../zones-on-one-machine.md) showed it: 3,149 violations of order at 44,500 viewers, and 17 at 14,600. Two zones of three remained, and all nodes shared the cores.

**Traced in the simulation,** as those runs left no record of the store. The largest zone is killed, frozen, isolated or severed under 300 to 450 viewers, while the other nodes are slowed.

| Slowed | Result |
|---|---|
| The edges, up to 0.4 ms a message | Nobody goes back |
| The three replicas that are left, to 3 or 10 ms a message | Saves are late and many fail, but nobody goes back: the edge still hears a quorum, and answers with tickets |
| The same, to 30 or 100 ms | The replicas answer nothing within a second. Every victim goes back |

So the likely cause is starved replicas. The real runs were not repeated.

**Why it stays.** A majority that answers nothing for a second is, to an edge, a majority that is frozen. Going on would break promise 4 in that case, and waiting would break its 3 s. Replicas need processor time of their own.

**Tests.** `ALostZone.SendsNobodyBackWhileBusyReplicasAnswer` holds the second row. `KnownBug.ReplicasThatAreStarvedOfProcessorTimeAreNoQuorum` shows the third, and checks that saving heals.
