# A replaced replica and an old disk served the old layout

**State:** fixed
**Cost:** with one of three replicas dead, [an orderly restart of another stops saves](K44-restart-beside-dead-replica-stops-saving.md) again, as a crash does

An independent tester (a model) found it by reading, and a test then showed it. One of three stopped in order, and its heir was cut off. The operator replaced the heir with `--accept-loss`, and saves went on.
Later the first replica started on a copy of its disk from that stop, and reached only the heir. The two served the layout from before.

**Cause.** An heir spoke for the next start that it heard of. That is sound only if no start can vote unknown to it, but `--accept-loss` counts the vote of a replica that has not caught up.

**Fix.** There are no heirs, and one of three always needs both peers. An heir whose word lapses would have rested on clocks, and would not have outlasted a reboot.

**Test.** `ThreeReplicas.AReplacedPeerAndAnOldDiskDoNotServeTheOldLayout`, which failed while its first stop named an heir.
