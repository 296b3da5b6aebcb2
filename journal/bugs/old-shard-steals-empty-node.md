# A leftover shard recruited the new store's empty node

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). A replica of the new store started empty, took the layout of a lost store whose other shard still
ran, and never caught up.

**Cause.** An empty node adopted the first layout that it heard.

**Fix.** It collects the offers, lets `StoreChoice` pick by the nodes of its config, and takes a seat only once a peer in that shard has answered
for that store or as empty. It could not serve any sooner, so the wait needs no time limit.

**Test.** `Identity.AShardOfTheLostStoreCannotRecruitAnEmptyNodeOfTheNewOne` freezes the peers for 0.3 to 8.3 s, and so needs no luck. All five
cases failed before. The script and its control exit 0.
