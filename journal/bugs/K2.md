# A restore kept the older place of a store that had gone back, and ranked two stores' backups by chance

**State:** fixed
**Cost:** epochs have 16 digits in messages. One save in 120 takes two more rounds, to renew its ticket. A backup has one more entry, which earlier releases pass over

Known from [the design](../ownership.md), and seen on real processes. It has no script.

**Cause.** An epoch counted sittings. Two histories that never met have no order but time, and a record held only a day.

**Fix.** A ticket's epoch is at least the edge's time in microseconds, and is renewed every ten minutes. Within one history it is still above all before it,
so a wrong clock harms no save. Restored records of two stores then rank by time.

A student's own save gives way only to a backup that names this very store, and has a higher ticket. That is impossible unless the store went back. The backup's day must be later
by the replicas' clocks, or the same, with both tickets taken on that day. So a slow edge's save in a new store stays.

At first tickets were not renewed. A tab from before the snapshot could then save after the return, under its old ticket, and look older than the backup for the rest of the day.
No stored byte tells those cases apart, so renewal narrows them to ten minutes.

**What is left.** Saves within ten minutes of each other may be ordered wrongly, if they are of two stores or the store went back between them. So may saves of one day, by an edge's wrong clock.
A backup of an earlier release names no store, and does not mend one that went back. `restore` counts those as left out.

**Tests.** `GoneBackInTime.ARestoreBringsBackTheLaterViewing` and `Restoring.OfTwoStoresBackupsTheLaterViewingWins` fail with the fix taken out.
`Saving.ATicketTellsTheTimeOfItsSavesToTenMinutes` failed before renewal. Two more tests of `GoneBackInTime` show what a restore must keep.
