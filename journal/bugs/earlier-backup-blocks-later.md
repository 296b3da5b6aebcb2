# Of two backups of one store, the earlier won if it was restored first

**State:** fixed
**Cost:** none known

Found by an independent tester (a model). A student saved yesterday and opened the lecture today, before the first backup, and saved again before the second. Her shard lost its disks. After both restores she continued at yesterday's place.

**Cause.** Since a store's own saves are restored as they were, the record had the day of the opening, but not its ticket. So it looked like a save made since the loss, under a slow clock.

**Fix.** A store's own save is restored with its record's ticket.

**Test.** `OpenedAgain.AnEarlierBackupDoesNotKeepALaterOneOut`, which failed before the fix.
