# A release waited for edges to confirm an old closing

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. While an edge was silent, releasing a lecture that had once been trimmed was called unconfirmed. It came with [another fix](repeated-closing-falsely-confirmed.md), and was never released.

**Cause.** Every edit with a `release` counted as one that may repeat a closing.

**Fix.** A release for now shuts nobody out, so it waits for nothing. One for later still waits, as an edge that missed the closing would serve the lecture early.

**Test.** `test_a_repeated_closing_is_no_more_confirmed_than_the_first` in `tests/library/test_own_library.py`.
