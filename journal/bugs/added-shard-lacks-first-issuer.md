# A new shard did not know the first issuer

**State:** fixed
**Cost:** none

Found by an independent tester (a model). `add-shard` ran while no edge did, and the old shard was then lost. Students continued from strangers' places.

**Cause.** Only edges and `restore` copied the choice, and neither waited for it.

**Fix.** `add-shard` gives every shard its copy before the move ends, and `restore` before it writes. A choice that is made during a move reaches the new shard too.

**Tests.** `Issuers.AShardThatIsAddedWhileNoEdgeRunsKnowsTheFirst`.
