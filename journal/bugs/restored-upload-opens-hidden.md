# A restore published an upload again, though its lecture had been hidden

**State:** fixed

**Cost:** a new field in an upload's record. Creating an upload that has a release asks the cluster once. After a restore, an upload may be hidden for another lecture's closing

**Found by** an independent tester (a model), on the real programs. The library was backed up while a program's upload, with the release `now`, was converted. The teacher hid the lecture.
After the restore it was converted again, under a new id, and a student played it. The teacher's page is not affected, as its uploads begin hidden.

**Cause.** The cluster knows closings by id, and the restored record did not have the id yet.

**Fix.** The record keeps the cluster's highest id from when it began. If the cluster knows a closing or deletion of a higher one, of which the library has no trace, the lecture is published hidden, with a finding.
Nobody can tell whether it was that upload's lecture. The studio decides this, and not `lectures restored`, as a conversion may end before that command runs.

**Test.** `test_an_upload_that_a_restore_puts_back_does_not_open_its_hidden_lecture` and `test_an_upload_opens_though_later_lectures_are_hidden_or_deleted_meanwhile` in `tests/library/test_own_library.py`.
