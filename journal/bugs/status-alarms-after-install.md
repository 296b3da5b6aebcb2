# The installation's last check showed false TROUBLE lines

**State:** fixed
**Cost:** one more report to the director at each change of a node's condition

An independent tester (a model) found it. Just after `convoy stats` had found every node ready, `convoy status` said "No edge is ready".

**Cause.** A node reported its condition once a second, whereas `stats` asks the node itself.

**Fix.** A node reviews its condition before it answers on its admin port, and reports any change at once.

**Test.** `ClusterHealth.AChangeOfConditionShowsAtOnce`.
