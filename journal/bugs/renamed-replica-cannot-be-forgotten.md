# A dead replica whose address had a new node could not be forgotten

**State:** fixed
**Cost:** none

Shown by an independent tester (a model). The shard was whole, status called the old name down, and `forget` refused it.

**Cause.** `forget` asked only whether the address had a seat.

**Fix.** It goes on if a running node has that address.

**Test.** `StoreCommands.AReplicaIsForgottenOnceANodeOfAnotherNameHasItsAddress`.
