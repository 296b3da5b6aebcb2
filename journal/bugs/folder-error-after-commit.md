# A disk error after the deciding rename was reported as "cannot add"

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The lecture was there, so a retry would add it twice.

**Cause.** Errors of the last syncs, and of deleting old files, escaped as failures.

**Fix.** A failed sync says that the outcome is unknown, and keeps the old files. A failed deletion is a warning.

**Test.** `MediaFolderTest.NoPlainFailureIsReportedForAChangeThatNodesSee`. It fails with the fix taken out. The script and its control exit 0.
