# Going back to frame 0 erased the place from which a viewing continued

**State:** fixed
**Cost:** with no quorum, a viewing that has no acknowledged position goes on unsaved

An independent tester (a model) showed it. A student continued from minute 40 with no quorum, a node failed, and their only place ended near 0:00. `going-back-to-zero-erases-place` is the same bug.

**Cause.** Both players and the edge took "no acknowledgement" for frame 0. The save of 0 still named its source, and replaced it.

**Fix.** A viewing's acknowledged position begins as the stored place that it will replace. With none it goes on. The checkers now count going back with none as a violation.

**Test.** "a viewing goes back no further than the place from which it continued" and "one that has no acknowledged position goes on" in `tests/scenarios/places.txt`, which both players run.

**Changed tests.** Those that expected frame 0 asserted the bug. They now have an acknowledged position to go back to, or expect the viewer to go on.
