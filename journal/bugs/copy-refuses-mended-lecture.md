# `lectures copy` refused a damaged lecture for good, once it was mended

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the fixes to lectures.

**Cause.** The copy bound the id to the recording before it had checked the frames.

**Fix.** It checks first. A recording that is replaced in the folder after an interrupted upload is still refused.

**Test.** `test_a_damaged_lecture_is_copied_once_its_recording_is_replaced` in `tests/library/test_bucket.py` failed before the fix. The script and its control exit 0.
