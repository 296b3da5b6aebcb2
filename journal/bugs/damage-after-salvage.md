# After a salvage, a lost table went unnoticed

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). A replica salvaged its folder, wrote a table, and lost the tail of its manifest. It served
at once without that table, and 40 of 40 places were lost.

**Cause.** Missing writes show as a seal that they should have deleted. A salvaged database had no seal, and nor has a folder of format 1.

**Fix.** Opening a database that has contents and no seal writes one, and flushes it to a table of its own. That covers both kinds of folder,
though only the salvaged one has a test.

**Test.** `DamagedDisk.ATableThatVanishesAfterASalvageIsNoticed`, which failed before. The script and its control exit 0.
