# `convoy up` could not start after a drain

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It waited 90 s for the drained node, and gave up.

**Cause.** It waited for every node to be ready, and the order was still in etcd.

**Fix.** A node that answers that it is draining has started.

**Test.** `Up.StartsAgainWithANodeThatIsDrained`. It was not run without the fix.

The script and its control exit 0.
