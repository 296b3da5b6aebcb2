# Glances made before a restore cost the student's real place

**State:** fixed

Found by an independent tester (a model), on a real cluster. After the store's loss she looked at four search results, and the restore left her place out.

**Cause.** It protected every live row, and deleted the backup's for them.

**Fix.** Only real places are protected, and one that does not fit is stored as pushed out.

**Tests.** `Restoring.GlancesThatWereMadeMeanwhileCostNoRealPlace`.
