# `lectures copy` silently left lectures behind

**State:** fixed
**Cost:** format: a bucket gains `copied/ID`. A second copy fails for a lecture that an older release copied, if it has since been removed or replaced in the bucket

An independent tester (a model) found it. After a trial ingest and removal in the bucket, the folder's lecture 100000 was not
copied, with exit code 0.

**Cause.** A claim did not say which lecture it was about, and every library begins with the same ids.

**Fix.** A note holds the salt of the recording that was copied under each id. Any other lecture with that id is named in an
error, after the rest have been copied.

**Test.** `test_a_copy_names_each_lecture_whose_id_is_anothers` in `tests/library/test_bucket.py`, which fails with the
program of 3915fcf. The script exits 0, also with `--two-folders`, and so does its control.

Comparing sources instead would pass a trial that used one of the folder's own files.
