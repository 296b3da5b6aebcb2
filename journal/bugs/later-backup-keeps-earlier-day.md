# Restoring two backups in order kept the earlier day, and retention dropped the place early

**State:** fixed
**Cost:** none known

Found by an independent tester (a model). A student saved 25 days before she opened the lecture again, with a backup after each. After both were restored, her place expired 30 days after the save.

**Cause.** The first restore now writes a live save. Over one of the same viewing, the second wrote only a higher sequence.

**Fix.** A backup of the store's own also writes the same save if its day is later.

**Test.** `OpenedAgain.TheLaterBackupsDayCounts`, which failed before the fix. The earlier test of this rule used backups that name no store.
