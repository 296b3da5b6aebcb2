# With `--media` and faulty settings, a removal told no edge

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. It exited 0, and students went on starting the lecture.

**Cause.** Any failure to read the settings was taken for "there is no cluster".

**Fix.** Only the absence of any file means that. Otherwise `edit`, `replace`, `remove` and `restored` stop before the change.

**Test.** `test_settings_that_cannot_be_read_stop_a_removal_from_a_named_folder` in `tests/library/test_own_library.py`.
