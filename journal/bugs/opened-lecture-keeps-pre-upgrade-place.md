# Opening a lecture made `restore` keep an earlier release's older place

**State:** fixed
**Cost:** without retention, `export` shows such a place's day of saving, not of opening

Found by an independent tester (a model). The disks went back to a save of 3915fcf from before the backup's day. The student opened the lecture and saved nothing, and the restore left her later place out.

**Cause.** Only the record's day tells the time of such a save, and the start's ticket made that today.

**Fix.** A ticket alone leaves the day of a save with a counted epoch as it is.

**What is left.** With retention the day must move, or the place would expire sooner than promised, and a value has no room for a second day. `restore` then counts the backup's place as left out.

We tried leaving the day with retention too, and ageing such a record by its ticket's time. That mended the restore, but a replica cannot tell a ticket that is ahead from clocks that are behind. Each choice broke a promise of retention:

| A ticket that is ahead of all three clocks | What failed |
|---|---|
| Counts | A place outlived its period by ten years: `RetentionPeriod.ATicketFromAFastClockKeepsNoPositionLonger` |
| Does not count | A place that was opened lately was deleted: `RetentionPeriod.AnOpeningKeepsAnEarlierReleasesSaveWhileThreeClocksAreSlow` |

So it was not kept. A place that `restore` leaves out is still in the backup.

**Tests.** `Restoring.ReplacesAnEarlierReleasesSaveOfAnEarlierDayThoughTheLectureWasOpenedSince`. `KnownBug.ARestoreLeavesOutASaveIfTheStoresOwnMayBeFromAfterTheBackup` shows the rest.

**In 0.5.0.** A restore keeps both places. `RestoringOldRecords.OffersBothIfTheStoresOwnMayBeFromAfterTheBackup`.
