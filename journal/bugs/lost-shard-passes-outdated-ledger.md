# After a lost shard, an outdated ledger passed

**State:** fixed
**Cost:** with such a ledger, `restore` reads the store once more

An independent tester (a model) found it, before any release had it. Places moved to a new store by a backup, students were erased there, and that store lost a shard. The backup and a copy of the ledger brought six of eight back.

**Cause.** `restore` passed over etcd's note of the present store, trusting that store to know its own erasures.

**Fix.** It looks. Each noted erasure or sign-out that the ledger lacks must be in the store. To refuse outright would be wrong: a new store may have begun a ledger of its own before the old one was fetched.

**Test.** `StoreCommands.ALaterStoreThatLostAnErasureDoesNotVouchForAnOutdatedLedger`.
