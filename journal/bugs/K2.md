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

## The second fix

That rule still let a restore replace an acknowledged save by an older one: a tab from before the snapshot saved after the return, within its ticket's ten minutes,
or through an edge whose clock was some hours slow. It asked which ticket was the later. The sound question is whether the stored save can have been made since the return.

The store went back after the backup began. So a backup now records its time, and the stored save gives way only if its day is earlier than the backup's, or its ticket was too old
by then for any save to be acknowledged under it. A victim's save used to be exempt from renewal, and no longer is past 11 minutes. Tickets and backups take the median of three clocks.
The restore writes the backup's ticket first and judges again by the answer, as a save could come between its read and its write.

We looked for a rule with no clock. A record would have to name its ancestors or its store's last start, and a running cluster of 3915fcf cannot take a longer value. The replicas' logs
know what changed since the return, but are trimmed within seconds.

## The third fix

That left out a backup's save if the stored ticket was from within 11 minutes before the backup. We had said that the two histories have the same bytes. They need not.

A shard goes back only if two replicas restart, and every vote names their incarnations. So an edge now renews any ticket from before it saw the second of those restarts, before it acknowledges a save.
A save made since the return then has a ticket from after the backup, and the 11 minutes are gone from the rule. An edge that has just started treats its first vote as such a restart.

It costs two more rounds for each viewing after two replicas have restarted, as in a rolling restart, and for a ticket that is older than its edge. It asks more of the clocks: two must be right to within the time from the backup to the return.

**What is left.** Backups of two unrelated stores rank by their tickets, so within 11 minutes the earlier save may win. That takes two stores that served one student at the same time, and both saves are still in their files.
The two histories give the same backups, so only a time in each save would mend it, and a value has no room for one while 3915fcf must read it.
We tried renewing the ticket at every save, which narrows it to 4 s and takes three writes for each. With a shard and its load on four cores, the 30,000 writes a second of 150,000 viewers were all acknowledged.
At 90,000 a second, 8% and 30% of the operations failed in two runs. That leaves places unsaved in plain use, so it was not kept. In one store, too, the viewing with the later ticket would have won.
Two wrong clocks can mislead a restore. A backup of an earlier release names no store, and does not mend one that went back. Its saves [tell only their day](pre-upgrade-save-beats-backup.md).

`KnownBug.BackupsOfUnrelatedStoresRankByTheirTicketsNotTheirSaves` shows the first.

**Tests.** `GoneBackInTime.ARestoreBringsBackTheLaterViewing` and `Restoring.OfTwoStoresBackupsTheLaterViewingWins` fail with the fix taken out.
`Saving.ATicketTellsTheTimeOfItsSavesToTenMinutes` failed before renewal. Two more tests of `GoneBackInTime` show what a restore must keep.
`GoneBackInTime.NoOneWrongClockTimesATicketOrABackup` covers the second fix, and the suite `WentBack` the third.

**In 0.5.0.** Each place has the time of its save, and a restore keeps both. `Restoring.BackupsOfUnrelatedStoresRankByTheirSaves`, and for old backups `RestoringOldRecords.OffersBothOfUnrelatedStoresThatTellOnlyTheirTickets`.
