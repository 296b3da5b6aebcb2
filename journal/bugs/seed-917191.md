# Recovery is late when two replicas that serve in turn pass for a quorum

**State:** fixed
**Cost:** none

Seed 917191 found it at e8b29033. One recovery took 3.03 s. With the faults at other times, a scenario took 3.2 s. It is a second cause of [K21](K21.md).

**Cause.** The viewer's edge went deaf while another was deaf already, and the viewer was admitted elsewhere after 1.7 s. Their shard had one replica left, whose disk filled. A second replica returned 0.27 s later, so the two never served together.

`StoreClient::last_quorum` takes the second newest of the replicas' last answers, however far apart they are. The first edge to hear the returning replica therefore reported a quorum 0.3 s old. The successor had not heard that replica yet, and sent the victim away to be saved elsewhere. The next edge waited 0.8 s for the store before it sent them back to their acknowledged place.

**Fix.** [Roll calls](../stranded-edges.md#reporting-a-quorum).

**Test.** `Coincidences.TwoReplicasThatServeInTurnAreNoQuorumAndDelayNoRecovery`.
