# A frozen studio could stop every other studio of a folder

**State:** fixed
**Cost:** none

The test of a frozen studio gave up waiting for another to finish the job.

**Cause.** Every read and write of an upload held `uploads.lock`, which a frozen process keeps. This comes from reading the code: the failed run kept no trace of its locks.

**Fix.** Reads take no lock. A writer's turn is a folder that others delete after 2 s, and its write is a rename out of that folder, so a late one fails and is tried again.
Abandoned drafts are deleted under the shared lock. A process that freezes between the two calls that lock the drafts, or while it edits a lecture, still holds up other writers until it wakes or is killed.

**Test.** `UploadsTest.WritersTakeAFrozenOnesTurnAwayAndLoseNoChange`, which was not run without the fix, and `test_a_frozen_studio_loses_its_job_and_adds_no_second_lecture`.
