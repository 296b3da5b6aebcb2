# A confirmed export was empty after a power cut

**State:** fixed
**Cost:** two syncs for each export

An independent tester (a model) found it. The lecture was exported and removed. The removal survived the cut, and the export
did not.

**Cause.** Neither the file nor its folder was synced.

**Fix.** The file is synced before its rename, and the folder after.

**Test.** `ExportTest.TheFileAndThenItsNameAreOnTheDiskWhenItReturns`. It fails with the fix taken out.
The script and its control exit 0.
