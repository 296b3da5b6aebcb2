# A full disk tore `LEDGER.viewings` for good

**State:** fixed
**Cost:** none

Shown by an independent tester (a model). `erase` failed for want of room, and succeeded once there was some. From then on `lectures restored` failed on a damaged line.

**Cause.** The next append ended the stump of the failed one with a newline.

**Fix.** It cuts the stump off. The ledger still has that erasure, so `lectures restored` misses it until `erase` is repeated.

**Test.** The end of `test_a_restore_brings_no_erased_student_back` in `tests/library/test_viewings.py`.
