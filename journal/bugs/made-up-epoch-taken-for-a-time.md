# An epoch that a restore had made up was taken for a time

**State:** fixed
**Cost:** none

Found by a model that read the code, and reproduced by a test. A restore ranks an earlier release's record by an epoch that it makes from the day, and an edge of that release counts on from a restored erasure's.
Opening the lecture then moved such a save's day, so that a restore [left a later place out](opened-lecture-keeps-pre-upgrade-place.md).

**Cause.** Two thresholds said whether an epoch is from a clock, and these epochs lie between them.

**Fix.** `tells_the_time` alone says so. The other threshold is the restore's own, and only says whether an epoch still needs ranking.

**Test.** `Restoring.ReplacesItAlsoIfItsEpochWasCountedOnFromARestoredOne`. Three tests of `Saving` had a clock in 1970, and now have one in 2024.
