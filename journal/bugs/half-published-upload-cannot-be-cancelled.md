# An upload whose publishing failed could not be cancelled, and later played

**State:** fixed

**Cost:** none

An independent tester (a model) found it. A full bucket refused a lecture's frames. `DELETE` got 409 for as long as the upload waited, and each attempt left files.

**Cause.** Any pending upload with an id counted as being published.

**Fix.** Unless the lecture is there, the record is discarded and its id is retired: it is marked as removed, which publishers heed, and whatever has appeared under it is deleted. The sweep finishes that if the studio dies. An attempt whose files the bucket refuses deletes those that it has stored.

**Tests.** `test_an_upload_can_be_cancelled_while_it_is_published_and_leaves_nothing` fails without the fix. `SweepTest.ItFinishesTheCancellationOfAnUploadThatWasBeingPublished` has the folder.
