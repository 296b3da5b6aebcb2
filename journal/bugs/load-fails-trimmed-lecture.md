# `convoy load` reports broken promises for a lecture that a teacher has trimmed

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** A teacher trims a lecture's first 10 s. `convoy load` replays a trace that plays it from 0, continues with no saved place, or skips back past the trim.

**Expected.** Exit 0, as docs/lectures.md says that such a play starts at the trim. Or exit 2, with a reason.

**Got.** Exit 1 on a sound, idle cluster: four violations of order ("frame 250 at the socket, where 0 was due") and one of resume ("continued from frame 250, but the saved position was 0").

**Runs.** 3 of 3. The control, with no trim, has none.

**Cause.** `find_lectures` in src/tools/load/lectures.cpp gives the trace only the recording's length. Neither the player nor the checkers learn `trim.first`. `bench --library` shares the code (by reading).

**How ordinary.** Any measurement of real lectures, once one has been trimmed.

**Test.** `tests/open_bugs/operator/load-fails-trimmed-lecture`, which is expected to fail.
