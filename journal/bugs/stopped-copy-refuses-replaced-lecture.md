# A copy that stopped in an upload refused that lecture once it was replaced

**State:** fixed
**Cost:** two more requests for each copied lecture

An independent tester (a model) found it, in trying earlier fixes. Every later copy called the id another lecture's, in a bucket that never held one.

**Cause.** `copied/ID` was written before the upload, and bound the id even with no description.

**Fix.** The first copy to write a description has the id, and then writes the note. One that comes second checks whose the description is, and fails if it is another's. A recording of format 1 never takes over a note, as its frames have the same names in every folder. Its `captions.vtt` outlives a replacement, and the first version of this fix let one folder's overwrite another's, so that file is now written only where there is none. Posters and captions are read before the claim too.

**Test.** `test_a_copy_that_stopped_in_an_upload_takes_the_lectures_replacement`, `test_a_copy_that_is_overtaken_overwrites_no_captions_of_format_1` and `test_a_copy_that_another_folders_overtakes_says_so` in `tests/library/test_bucket.py`.
