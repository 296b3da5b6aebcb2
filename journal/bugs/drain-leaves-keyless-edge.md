# `convoy drain` empties the last edge that can check tokens

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. The other edge had restarted while the platform was away.

**Cause.** Missing keys are a trouble and no obstacle, and `has_ready_peer` looks only at obstacles.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
