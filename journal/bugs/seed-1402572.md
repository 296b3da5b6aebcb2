# Viewers go back while three returned replicas wait for a fourth

**State:** fixed, in the checker
**Cost:** Saving stopped for 14 s, 9 s of them with four of five replicas running. Twelve viewers went back

Seed 1402572 found it at 338fd5d5, in the weather with no quorum.

| Time | Event |
|---|---|
| 19.4 s | The last save is acknowledged |
| 23.5 s | `store4` dies |
| 23.6 to 24.5 s | `store3` returns from a full disk, `store1` with an empty one, and `store0` from a kill |
| 33.04 s | An edge dies, and `store2` loses its disk |
| 33.11 s | `store4` returns. Three replicas then report catching up in 9.4 to 9.6 s |
| 33.38 s | The edge's viewers go back, the one traced from frame 811 to 342 |
| 33.39 s | Saves are acknowledged again |

**Cause.** The store really had no quorum, so the edge was right to send them back. The checker found no wrong position.
It counts the rewind because `able_to_catch_up` expects a replica to catch up while only one other of five is down.

The wait is necessary. A replica that has restarted may have an old disk, so while no majority serves, `is_enough_to_copy` wants four disks with data. Here there were three:
an acknowledged save might lie only on the dead disk, the emptied one and an old one.

**Fix.** A logged fault now says whether the disk was lost. While no majority serves, the checker counts such a replica as down. The store is unchanged.

**Tests.** `ReplicasThatReturnBesideAnEmptyAndADeadOne.AreNoQuorum` rebuilds the seed's faults. It showed the same wait and the same convictions, and checks that all five serve once the dead one is back.
`Resume.AnEmptyDiskCountsAsDownOnlyWhileNoMajorityServes` holds the excuse to that case.
