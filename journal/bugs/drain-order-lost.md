# A change of director lost an order to drain or undrain

**State:** fixed
**Cost:** new fields on the control link and in etcd's record. The commands take about a second longer

An independent tester (a model) found it. A frozen edge that woke under a new director undid its drain, and a restart straight after `undrain` brought the drain back.

**Cause.** Orders had no version, so a node's memory outranked etcd's record. The command also answered before anyone else had the order.

**Fix.** Orders have a version, from the cluster clock, and the highest stands. The commands repeat the order until etcd has it, or the node while etcd is away.

**Test.** `Membership.AnOrderThatAFrozenNodeMissedOutranksWhatItRemembers` and `AnOrderIsKeptOnlyOnceTheNextDirectorWouldLearnIt`. Both failed with the fix taken out.

The script and its control exit 0.
