# A restore dropped what a once-erased student saved later

**State:** fixed
**Cost:** `restore` reads each key before it writes. Not timed. Restored records get other epochs, in the same format

Found twice by independent testers (models), also as `restored-erasure-eats-new-places`. After an erasure, a restore, new saves, a backup and a second restore,
the student had no places, though the command counted them.

**Cause.** A live save outranks a restored record by its origin alone, and tickets began again at 1. A restore gives every record one origin, so the old erasure's epoch won.

**Fix.** Three parts, of which none needs a right clock.

- A new ticket is above a restored epoch too, and a restored erasure has a ticket.
- `restore` reads the backup's erasures first. What outlived one in the source is written above it.
- An earlier release's epochs are ranked by day and origin first, below all new ones.

The last part could have let an early backup beat what an earlier release had restored. So such a record is compared as that release would have.

A number for each generation of restores was dropped on paper: two backups of one store can disagree on it, once saves have replaced the restored records.
So was a ticket in every restored record, which would have put an erased student's id back on the disk.

`restore` now also brings back lectures that were only opened, and counts what it left out by the reason.

**Tests.** `Restoring.IntoAnEmptyStoreGivesItsSourcesAnswersAfterAnyHistory` runs seeded chains with clocks that are up to 500 days wrong. It fails with the ranking taken out, as do
`Restoring.AnEarlierReleasesBackupKeepsWhatWasSavedAfterARestoredErasure` and `OldData.ABackupRestoresWhole` on a backup of 3915fcf. Both scripts and their controls exit 0.
