# A short outage moved running edges to an empty store for good

**State:** fixed
**Cost:** availability: after a disaster, edges need a restart if some shard's old addresses stay silent

**Found by** two independent testers (models), as `edges-defect-to-empty-store` and `replaced-nodes-found-ghost-store`. Retired machines founded
a store of their own. When the real one paused for 2 s, the edges changed to it: "continue" gave 0, and new saves were lost.

**Cause.** An edge changed to any store with a quorum, after one second without its own. That took a silence for a loss.

**Fix.** `StoreChoice` decides for edges, commands and empty replicas, from what nodes have answered. An edge that has found a quorum leaves
only when two members of every shard answer for another store. One such shard, with the others silent, was considered and is not enough: the
silent ones may be paused and whole. The edge logs that case, and a restart is the operator's word.

**Tests.** `StrayStore.OnReplacedNodesTakesNoClientFromTheRealOneDuringAnOutage` and `Identity.AClientKeepsToAStoreOfWhichAShardIsOnlySilent`
failed before. The second was then changed to read where it wrote, since its refused writes took effect later, and was not run on the old code again.
Four tests of `Identity` expected a client to leave a store with a silent shard. One now starts that shard's nodes, and three restart the client.
Both scripts and their controls exit 0.

**What is left.** A node that starts knows only its config. If that names retired machines which have founded a store, it takes theirs.
