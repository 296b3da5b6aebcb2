# Viewers went back in zone faults on full processors

**State:** a limit
**Cost:** none

[Runs on one machine](../zones-on-one-machine.md) showed it: 3,149 violations of order at 44,500 viewers, and 17 at 14,600. Two zones of three remained, and all nodes shared the cores.

**Traced in the simulation,** as those runs left no record of the store. The largest zone is killed, frozen, isolated or severed under 300 to 450 viewers, while the other nodes are slowed.

| Slowed | Result |
|---|---|
| The edges, up to 0.4 ms a message | Nobody goes back |
| The three replicas that are left, to 3 or 10 ms a message | Saves are late and many fail, but nobody goes back: the edge still hears a quorum, and answers with tickets |
| The same, to 30 or 100 ms | The replicas answer nothing within a second. Every victim goes back |

So the likely cause is starved replicas. The real runs were not repeated.

**Why it stays.** A majority that answers nothing for a second is, to an edge, a majority that is frozen. Going on would break promise 4 in that case, and waiting would break its 3 s. Replicas need processor time of their own. The package's unit now gives them a higher priority, whose effect has not been measured.

**A second attempt** built nothing. Since places are rows, a killed zone sends nobody back at 10, 15, 20 or 30 ms a message, and sends 109 of 300 back at 50 and at 100 ms.

| Considered | Why it fails |
|---|---|
| Take the replica's TCP acknowledgements for life | A frozen process's kernel sends them too |
| Answer the roll call from a thread of its own | It would vouch for a replica whose store is stuck. Victims would then neither be saved nor go back, which breaks the 3 s |
| Ask other edges, which mended [a collapsed link](K8-own-outage-sends-back.md) | They wait for the same replicas |
| Answer roll calls first, and queue less | It would move the threshold and keep the limit: the victims' saves would still miss their 3 s. Not tried |

**Tests.** `ALostZone.SendsNobodyBackWhileBusyReplicasAnswer` holds the second row. `KnownBug.ReplicasThatAreStarvedOfProcessorTimeAreNoQuorum` shows the third, and checks that saving heals.
