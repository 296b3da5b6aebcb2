# After a restore, a new title answered `confirmed: false`

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. It happened once for each lecture that had ever been closed.

**Cause.** The generation reset the number of the last closing to 0, and the studio took the difference for a closing.

**Fix.** That of [the repeated closing](repeated-closing-falsely-confirmed.md).

**Test.** `test_a_harmless_edit_is_confirmed_in_a_new_generation` in `tests/library/test_own_library.py`.
