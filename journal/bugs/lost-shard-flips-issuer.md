# One shard's loss gave students another platform's places

**State:** fixed
**Cost:** every edge writes one unchanged record to each shard every 5 s. A store that has no first issuer needs all its shards, once. One more key in each shard

Found by an independent tester (a model). The shard with the first-issuer record lost its disks. A restarted edge then claimed the plain ids for the second issuer, in every shard.

**Cause.** One record decided whose each key was, and its absence was taken for a new store.

**Fix.** Each shard has a copy, which edges renew. One copy is enough to know the choice, and only all shards together can say that there is none.
The choice was "the earliest claim wins", which could change after students had saved under it. It is now made by Paxos on the old record, and never changes.
An edge asks again when its store's identity changes.

Giving every issuer a prefix in new stores was dropped on paper. An edge would still have to learn which kind of store it has, and old stores would keep the bug.

**Tests.** `Issuers.OneShardsOutageOrLossTouchesOnlyItsOwnStudents`, `TwoThatStartTogetherAgreeWhichWasFirst` and `ARunningEdgeAsksANewStoreAgain` fail with the fixes taken out.
The script and its control exit 0.
