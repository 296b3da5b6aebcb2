# Opening a lecture made `restore` keep the older place

**State:** fixed
**Cost:** none

Found by an independent tester (a model). The disks went back by a day, a student opened the lecture and saved nothing, and the restore left her later place out.

**Cause.** The restore took a record's day for that of its save. It is the day of the last write, and a start's ticket is a write.

**Fix.** The save's own ticket tells its time. The record's day must now agree only with the highest ticket, as a check on the clocks. [K2](K2.md) has the rule.

**Test.** `GoneBackInTime.ALectureThatWasOnlyOpenedSinceDoesNotKeepTheOlderPlace`.
