# A deleted lecture came back unnamed after an earlier `lectures restored`

**State:** fixed

**Cost:** one more request to the director for each of up to 500 deletions. A lecture that is put back by hand is refused until the command runs, also after an earlier run

**Found by** an independent tester (a model), on the real programs. A lecture was deleted after a backup, and `lectures restored` ran. When that backup was later put back, the command did not name the lecture, and a student played it.

**Cause.** A generation makes nodes forget deletions, so that a lecture can be put back. Only other closings outlast it.

**Fix.** In the new generation, the command announces again each deletion whose lecture the library still lacks. It exits with 1 if it cannot, as with no director, and those deletions are then forgotten as they were before. Nodes and their messages are unchanged, and they keep deletions only among the last 500 closings, as before.

**Test.** `test_a_deleted_lecture_that_is_back_is_named_after_earlier_generations` in `tests/library/test_own_library.py`.
