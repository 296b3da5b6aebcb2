# A save that was written twice made its player give up a sound edge

**State:** fixed
**Cost:** after a shard has restarted, a save that takes over 0.7 s leaves its viewing's new rank to the next one

Seed 2922 found it before release, while replicas came and went. One viewer had 6% too few frames in a window.

**Cause.** A save was answered after 2.46 s. With the round trip, that was just too long for the player, which moved to another edge.
The time fits two writes. After most of a shard has restarted, the first place's save is written again to renew its rank, and that write had a whole deadline of its own.

**Fix.** Only a save whose first write was quick is written again.

**Test.** `Saving.ASlowSaveIsAnsweredAndLeavesTheNewRankToTheNext`.
