# A restore left out what a once-erased student had saved since

**State:** fixed
**Cost:** none

Found by an independent tester (a model). A student was erased, came back and saved. Two disks were lost, and the restore left her new place out as erased.

**Cause.** Every erasure that was made in the store outranked the backup.

**Fix.** If the backup holds that very erasure and a save above it, the save came later, and is restored. Any other erasure may have been made since, and still wins.

The tester also suspected that of two backups of one save, the first one's day stayed, so that the place could expire early. It did, and the later day now counts.

**Tests.** `GoneBackInTime.WhatWasSavedAfterAnErasureComesBackUnlessThereWasAnother` and `Restoring.OfTwoBackupsOfOneSaveTheLaterDayCounts`.
