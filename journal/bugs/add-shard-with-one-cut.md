# `add-shard` with one bad new node stopped saving for half of the students

**State:** fixed
**Cost:** format and protocol: a layout can name a joining shard, and `add-shard` takes three layouts, not two

**Found by** two independent testers (models), as `add-shard-with-one-cut` and `add-shard-one-node-stops-saves`. One new node was cut off from
the others, or died as it was seated. The moving keys had no quorum, and no command undid the move.

**Cause.** One layout both seated the new shard and made keys depend on it, and a replica serves only after it has heard both peers.

**Fix.** A first layout seats the shard as `joining`, with no keys. The move begins when all three serve. Until then `add-shard` with other
nodes, or `replace` with one of these, calls it off. Undoing a stalled move was the other idea, but students would have been refused meanwhile.

**Tests.** `OneFault.NoKeyMovesToAShardWhoseNodesCannotReachEachOther`, `ANewShardsNodeThatDiesAsItIsSeatedGivesWayToAnother` and
`ANodeOfAShardThatWasNeverAddedCanReplaceAReplica` failed before. Two tests that count layouts count the new one. Both scripts and their controls exit 0.
