# In Firefox a lecture stands still for 1.6 s when its tab is hidden

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. [The fix for a busy laptop](busy-laptop-plays-on-in-pause.md) caused it.

**Cause.** Firefox goes on refreshing a hidden page at long intervals. The painter then seems to lose ground, and the playhead waits for it.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
