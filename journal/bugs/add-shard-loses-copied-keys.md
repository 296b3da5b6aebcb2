# `add-shard` deleted positions that the new shard had lost

**State:** fixed
**Cost:** the copy starts over if two of the new nodes restart during it, even with their disks

Found by an independent tester (a model). The three new nodes restarted with empty folders during the copy. The command went on, ended the move and exited 0, and the healthy old shard discarded its copies.

**Cause.** Nothing checked that the new shard's disks were still those that had acknowledged the earlier pages.

**Fix.** The command proposes the end of the move only while two of the new replicas answer under the incarnations that they had before the copy. Otherwise it copies again.

**Test.** `OneFault.AMoveBeginsAgainIfTheNewShardLosesWhatItWasGiven`.
