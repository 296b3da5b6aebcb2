# A ticket of a lost store outranked the new store's places

**State:** fixed
**Cost:** protocol between nodes: a save is sent with the origin 3, which earlier replicas refuse, so replicas must be upgraded before edges. One more round to the store for the first save over another viewing's place. Not timed

Known from [the design](../ownership.md). An independent tester (a model) showed it on real processes (`known-K1`): every disk was lost, a phone saved 40000 in the
new store, and a tab from before replaced that with 525.

**Cause.** `PositionWriter` wrote under any epoch that a player sent, and a replica kept the highest. Nothing checked that the ticket had been given for that record.
[Expiry](old-tab-after-expiry.md), [another student's token](new-token-overwrites-other-student.md) and [a made-up epoch](high-epoch-locks-student.md) had the same cause.

| Option | Verdict |
|---|---|
| Put the store's identity in the ticket | Misses expiry, and one shard's loss |
| Read the record at each new connection | Misses a tab that stays connected, and adds a round to each recovery |
| Read before every save | Doubles the store's work |
| Epochs from the clock | Misses the other student, and one wrong clock undoes it |
| **A replica accepts a save only under the record's highest ticket** | Still one write. It is the rule by which Paxos accepts |

Only the last was built. A replica that lacks the ticket turns the save down, and its answer then says nothing about rivals of that save.
So the client writes the save again and uses the new answers, where it would otherwise only write back. Without that step `spin` finds a lost save in 1,636 states.

A restored place of another viewing now counts as a rival's too. Otherwise the old tab would renew its ticket over it.

**Tests.** `Saving.ATicketOfALostRecordDisplacesNothing` and `Saving.ARestoredPlaceIsOfferedLikeAnyOtherAndOutrankedByItsEpochToo` failed before the fix.
`Ownership.OwesNothingToTheTicketsOfAnotherRecord` passed 20,000 seeds, and fails 96 of 100 if replicas accept any save. The model for `spin` has foreign tickets
and two more planted bugs. One old planted bug, a ticket that is used without being written, now stops all saving and loses nothing, so it moved to the check of liveness.

The script and its control exit 0.
