# A restarted edge saved into a store that retired machines had founded

**State:** fixed
**Cost:** a shard's members keep dialling the addresses that they replaced, ten times a second. Another store cannot be founded at such an address while they reach it

Found by an independent tester (a model). All three replicas were replaced. The old machines were cleared and started again, and an edge restarted with the old config.

**Cause.** The store looked only for its members, so the cleared nodes heard of no store and founded one.

**Fix.** Members also look for the nodes whose seats they took. Those become spares, and tell the real layout to whoever asks.
Having edges remember their store was rejected: a new edge has no memory, and a restart is how an operator moves edges after a disaster.

**Tests.** `StrayStore.IsNotFoundedOnReplacedNodesWhileTheRealOneRuns`. `OnReplacedNodesTakesNoClientFromTheRealOneDuringAnOutage` now freezes the real store before it starts the cleared nodes, as they would found nothing otherwise.

**What that left.** Cleared nodes still founded a store if no member could reach them as they started, or if each seat had changed hands twice. They then see what the nodes of a new installation see, so no rule of theirs can found the one store and not the other.
Now [only the operator founds one](../the-operator-begins.md). `StrayStore.IsNotFoundedByClearedNodesThatTheRealOneCannotReach` and `…WhoseSeatsHaveChangedHandsTwice` show it.

**Second attempt,** for seats that have changed hands twice. Members also looked for every node of their own config. That did not help once their configs had moved on.
And one old disk that was given a new store's config kept that store from being founded (`StrayStore.WhatIsLeftOfALostStoreKeepsNoOtherNodesFromFoundingOne`). It was undone.

**Not built.** A list of each seat's earlier holders in the layout would mend that half. A list of retired addresses in etcd might mend both, but no store could then be founded without etcd.
