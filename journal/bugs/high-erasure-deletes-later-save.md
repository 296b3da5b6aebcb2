# `restore` deleted a place that was saved after an erasure and its loss

**State:** fixed
**Cost:** an erasure's copy uses its sequence for a time. A copy that `restore` rebuilds from the erasure may tell only the day. If it is needed in turn, an old disk's places of that day stay, and the student is named

Found by an independent tester (a model). A student had an epoch two days ahead, and was erased. Her shard lost its disks, and she saved again. A restore deleted that place without naming her.

**Cause.** The erasure's epoch was taken for its time, but it is above the student's highest ticket, and a second more.

**Fix.** Each copy carries the time at which `erase` read the erasure back. Only saves from before that are surely earlier. The copy's day alone would not do, as a ticket can be ahead within one day.

**Test.** `Restoring.AnErasureAboveAHighTicketDeletesNoSaveFromAfterItsLoss`, which failed before the fix. `Restoring.AnErasuresCopyDeletesWhatOldDisksHoldOfTheSameDay` checks that earlier saves still go.
