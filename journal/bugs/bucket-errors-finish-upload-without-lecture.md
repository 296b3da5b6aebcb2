# A bucket's errors marked an upload done, with no lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. For a minute the bucket refused a new lecture's files, and reads of its claim.

**Cause.** A claim that cannot be read counts as a removal, which is safe only for playback. The converter took that for "published, and removed since".

**Fix.** It also needs the note of removal.

**Test.** `test_a_claim_that_cannot_be_read_does_not_show_that_an_upload_was_published` in `tests/library/test_studio.py`.
