# A second `lectures restored` opened a hidden lecture at nodes with a copy

**State:** partly fixed

**Cost:** copies of a folder need such a lecture's description again before its teachers can watch it there

**Found by** an independent tester (a model), on the real programs. If the command ran twice before the folder was copied again, students played what the first run had hidden.

**Cause.** The hidden description no longer preceded its closing, so the second run skipped it, and its generation made nodes forget the closing.

**Fix.** A lecture whose last edit hid it from all, as the command does, is hidden again above the new generation, and that is announced as a closing. Any other edit between the runs must reach the copies first, as the command requires of the whole folder.

**Test.** `test_a_repeated_command_opens_nothing_at_an_edge_with_an_old_copy` in `tests/library/test_own_library.py`.
