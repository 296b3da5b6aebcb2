# Copy stopped at a damaged description in the folder, and did not say which

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying earlier fixes. It gave only the JSON parser's message, and copied no later lecture.

**Cause.** Only one step of a lecture's copy was guarded.

**Fix.** The whole of it is. Any failure names its lecture, and the others go on. An outage stops the copy, and keeps the problems found so far.

**Test.** `test_a_copy_names_a_damaged_description_in_the_folder_and_goes_on` in `tests/library/test_bucket.py`.
