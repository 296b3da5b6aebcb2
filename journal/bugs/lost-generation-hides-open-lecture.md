# After a lost generation, `lectures restored` hid a lecture that nobody had closed since

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. It was a regression of [the check for an edited backup](edited-backup-opens-hidden.md).
A lecture was hidden and released, the command ran, and 17 harmless edits followed. The bucket then lost `changed`, and the next run hid and named the lecture.

**Cause.** Edits after a generation drop the closing, and the library's generation, which excuses that, now read as 0.

**Fix.** A description keeps [all its closings](edited-backup-opens-hidden.md), through any generation.

**Test.** The last step of `test_edits_in_a_later_generation_do_not_pass_for_those_of_a_backup` in `tests/library/test_own_library.py`.
