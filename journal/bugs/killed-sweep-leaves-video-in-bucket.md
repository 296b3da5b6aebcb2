# A sweep that broke off left the video in the bucket

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The studio was killed at its first deletion of a file.

**Cause.** The sweep visited only lectures that could still be restored, and this one no longer could.

**Fix.** The record of a deletion stays until the files and the description are gone. See [the design](../deleting-needs-proof.md). The tester's script ages the removal by a false date, which now rightly begins no deletion, so it gives no result.

**Test.** `test_a_studio_finishes_a_deletion_that_broke_off` in `tests/library/test_studio.py`.
