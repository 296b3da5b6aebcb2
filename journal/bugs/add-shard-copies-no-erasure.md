# `add-shard` gave earlier erasures no copy

**State:** fixed
**Cost:** `add-shard` reads the whole store once more

Found by an independent tester (a model). After `erase` and `add-shard`, her shard lost its disks, and `restore` brought her back.

**Cause.** Only `erase` and `restore` wrote copies.

**Fix.** `add-shard` ends by writing every copy that is lacking.

**Test.** `Erasure.IsCopiedToANewShardAndSoOutlivesEitherShardsDisks`.
