# The manual's wait after a restart ended while the edge was dead

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. It showed in 10 of 10 restarts.

**Cause.** [The changed loop](restart-loop-never-ends.md) also ended on `drained`, which `convoy status` shows for a moment after SIGTERM.

**Fix.** That change is undone, with its test.

**Test.** None, as only the manual changed.
