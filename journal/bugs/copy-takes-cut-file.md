# `lectures copy` published a file that was cut short

**State:** fixed
**Cost:** a copy reads each lecture twice

An independent tester (a model) found it. Both that run and one from the mended folder exited 0, and the lecture did not
play.

**Cause.** Nothing checked the files, and a second run skips what is present.

**Fix.** Every frame's checksum is checked before a lecture is uploaded.

**Test.** `test_a_copy_takes_no_damaged_lecture` in `tests/library/test_bucket.py`, which fails with the program of 3915fcf.
The script and its control exit 0.

`test_a_large_file_goes_in_parts` copied 40 MB that were no frames. It now makes 40 MB of real ones, and asserts the same.
Posters and captions have no checksum, and what an older release copied is not checked.
