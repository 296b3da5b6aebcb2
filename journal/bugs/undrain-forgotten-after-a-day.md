# A node that was away for over a day came back drained

**State:** fixed
**Cost:** a dead node that may have missed an undrain stays in `status` until it returns or is drained

An independent tester (a model) found it, in trying [the fix](drain-lost-after-etcd-outage.md) that caused it. I had argued that only a loss of etcd's data could lose an undrain, and replaced the test that said otherwise. That was wrong.

**Cause.** The director forgets a dead node after a day, and its order with it. The drain on the node's disk then won.

**Fix.** It forgets a node only if it knows that the node heard its last order.

**Test.** `Restarts.AnUndrainIsRememberedHoweverLongItsNodeIsAway`, which failed without the fix.

The script and its control exit 0.
