# Recovery took just over 3 s when faults coincide

**State:** fixed
**Cost:** see [seed 807981](seed-807981.md)

Known from the audits before 3915fcf, whose seeds belong to earlier commits. We searched for it with scenarios, at a round trip of about 90 ms:

| Faults | Runs | Longest recovery |
|---|---|---|
| An edge or a stream server is frozen or cut either way, and the store loses its quorum before or during the recovery | 120 | 2.2 s |
| The same for an edge, and a second edge freezes within 0.7 s | 72 | 2.3 s |
| The second edge freezes just after it has admitted the victims | 24 | 3.4 s from the first failure, and 2.4 s from its own, from which the promise counts |
| A stream server is cut inwards at 85% of the slots, with no distance | 60 | 1.8 s |

So nothing was changed then. The case of 3,000 victims with TLS on one core was not run.

Seed 322481 at 99e1246 showed it again, with 3.4 s. An edge went deaf while the store had no quorum. Two successors in turn sent its victims away with `edge_stalled`, as if other edges could save, and the second dismissal brought a back-off. The next edge sent them back to their acknowledged places. Forty scenarios with one or two deaf edges, and replicas that were cut off, killed or full, did not show it.

The deaf edge, on hearing again, reported a quorum that the store had lost over a second earlier. [Seed 807981](seed-807981.md) had the same cause, and has the fix. With it seed 322481 passes.
A scenario needs a probe to be answered between the cut and the loss of the quorum, and a second deaf edge on the victims' route. The cases from before 3915fcf cannot be replayed, so we do not know that they had this cause.

[Seed 917191](seed-917191.md) at e8b29033 took 3.03 s for another reason, which is open: two replicas that served in turn passed for a quorum.

**Tests.** `Coincidences.AVictimOfTwoEdgesAndTheQuorumGoesOnInTime` keeps the worst of the table. `DeafEdge.ItsOldNewsOfTheStoreSendsNoVictimOnAndStrandsNoOtherEdge` has the seed's faults, and took 3.4 s without the fix. `KnownBug.TwoReplicasThatServeInTurnPassForAQuorumAndDelayARecovery` shows the open cause.
