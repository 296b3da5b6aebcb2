# A second `lectures restored` opened a hidden lecture at nodes with a copy

**State:** fixed

**Cost:** copies of a folder need such a lecture's description again before its teachers can watch it there

**Found by** an independent tester (a model), on the real programs. If the command ran twice before the folder was copied again, students played what the first run had hidden.

**Cause.** The hidden description no longer preceded its closing, so the second run skipped it, and its generation made nodes forget the closing.

**Fix.** [Closings outlast generations](../the-clusters-library.md#closings-are-never-forgotten), so no run makes a node forget one.
The first fix hid a lecture again if its last edit had hidden it. Any other edit between the runs defeated that, and it is gone.

**Test.** `test_three_runs_after_a_restore_open_nothing_at_an_edge_with_an_old_copy` in `tests/library/test_own_library.py`, which has such an edit.
