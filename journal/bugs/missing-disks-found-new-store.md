# Replicas whose volumes were not mounted founded a new store

**State:** fixed
**Cost:** a new installation, and a recovery from the loss of every disk, need `convoy positions found`

Found by an independent tester (a model). All replicas started with their data folders missing. "Continue" gave 0 for an acknowledged 2000, and `status` called the store whole.
A save was acknowledged, and was gone once the folders were back.

**Cause.** Empty replicas that agreed on their config founded a store. And in a store of several shards, one whose disks were all empty took that for a founding, and served with no keys.

**Fix.** Both need [the operator's word](../the-operator-begins.md). The empty shard waits for `accept-loss`.

**Tests.** `Founding.*` in `store_test`. With `operator_founds` left on, which is the old rule, `ReplicasWhoseDisksAreMissingWaitForThem` and `AShardWhoseDisksAreAllMissingWaitsUntilItsLossIsAccepted` fail.
