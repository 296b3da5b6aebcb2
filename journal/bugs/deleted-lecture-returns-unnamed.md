# A deleted lecture comes back unnamed after an earlier `lectures restored`

**State:** open

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A lecture was deleted after a backup, and `lectures restored` ran. When that backup was later put back, the command did not name the lecture, and a student played it.

**Cause.** A generation makes nodes forget deletions, so that a lecture can be put back. Only other closings outlast it.

**Left.** No fix was tried. It needs a list of deletions that outlasts generations, only to name them, in nodes' messages and memories. The manual had dropped this limit by mistake, and states it again.

**Test.** `test_known_bug_a_deleted_lecture_is_back_unnamed_after_an_earlier_generation` in `tests/library/test_own_library.py`.
