# A refilled shard saved before it held the first issuer

**State:** fixed
**Cost:** one more round for an edge's first writes after most of a shard has restarted

Found by an independent tester (a model). The other shard was lost within 5 s, and the saves were never found again.

**Cause.** Edges renewed the copies every 5 s, and no save waited for that.

**Fix.** Every answer tells since when its shard is known to be intact. If that is later than the shard's last copy, the edge writes one before it acknowledges.

**Tests.** `Issuers.ARefilledShardKnowsTheFirstBeforeASaveInItIsAcknowledged`.
