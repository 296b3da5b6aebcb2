# `raise-format --ignore-silent` was final though it left no quorum

**State:** fixed
**Cost:** none

Seen by an independent tester (a model).

**Cause.** The flag passed over any number of silent replicas.

**Fix.** It refuses unless a quorum of each shard answers.

**Test.** `StoreCommands.TheFormatIsNotRaisedForAShardThatWouldHaveNoQuorum`.
