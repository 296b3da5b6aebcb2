# A restore lost an upload that was confirmed before the backup began

**State:** fixed

**Cost:** `lectures restored` reads every upload's record

An independent tester (a model) found it. A plain copy took `lectures/`, the upload was converted, and the copy took `uploads/`. After the restore the upload was `done`, its lecture was missing, and nothing said so.

**Cause.** Nothing reconsidered a record that was later than the rest of the backup.

**Fix.** `lectures restored` makes such an upload wait again, for a new id. One whose record counts parts that the backup lacks fails, and says why. The command names both.

**Tests.** `test_a_backup_whose_records_are_later_than_the_rest_loses_no_upload_in_silence` fails without the fix.
