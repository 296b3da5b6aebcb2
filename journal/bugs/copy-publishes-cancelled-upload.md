# An upload that was cancelled between two copies was published

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The second `lectures copy` exited with 0, and the bucket's studio converted the upload.

**Cause.** A copy visited only what the folder still had, and a 0.5.0 studio drops a cancelled record at once.

**Fix.** A copy also looks at the bucket's records that an earlier copy brought. It names each queued or newly published one of which the folder has neither record nor lecture, and exits with 2. One that is untouched in the bucket becomes a failed upload. Deleting it was rejected: the folder may have been restored, or be a second one that is copied to the same bucket.

**Test.** `test_a_second_copy_stops_an_upload_that_the_folder_has_dropped`.
