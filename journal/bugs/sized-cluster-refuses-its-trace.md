# A cluster built as `sim --size` says refuses students of the same trace

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** 120 students, of whom one in five has paused, as docs/scale.md assumes. Run `convoy sim --size --edge-mbit-s 20 --frame-bytes 1500`, start that cluster, and replay the trace.

**Expected.** Everybody plays.

**Got.** Its three edges never admit 18 students, for want of link. Likewise `release-night --scale 0.01 --until 960`, on its four edges of 100 Mbit/s: 8,170 refusals (one run).

**Runs.** 3 of 3. In the control those students stop instead, and three edges admit all.

**Cause.** `needs_of` (src/tools/sim/needs.cpp) prices only viewers who are on a stream. A real edge also books those who have paused or play from their buffer (`Admission::booked`). And it fills 80% of the whole link, though an edge's room is only 85%.

**How ordinary.** Plain use, whenever links limit the edges and rounding up does not hide it.

**Test.** `tests/open_bugs/operator/sized-cluster-refuses-its-trace`, which is expected to fail.
