# One description that a bucket denied stopped `lectures restored`

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A mock bucket answered 403 for a lecture that was never changed. The command began no generation, so lectures that had changed since the backup could not be edited. It came with the [fix for old closings](K24-restored-library-reopens-lecture.md), and was never released.

**Cause.** The command read every description to find those that lack a closing, and gave up if that scan failed.

**Fix.** It scans only if some closing is left to check. If the scan fails, it says so, begins the generation and exits with 1. Nodes refuse what it has missed.

**Test.** `test_a_description_that_is_denied_does_not_stop_a_restore` in `tests/library/test_own_library.py`.
