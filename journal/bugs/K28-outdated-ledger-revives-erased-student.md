# An outdated ledger brings an erased student back

**State:** open
**Cost:** none

Shown by an independent tester (a model). The ledger is copied with a backup, a student is erased, and the store and the ledger are lost. The copies bring her back.

**Why no rule mends it.** The new disks, the backup and the ledger's copy have the same bytes whether or not she was erased, and in one case her place must come back.
Only a record that outlives the loss can tell, and the ledger is that record: `store.ledger` can put it on other storage. A second copy in the library or in etcd would help only where that survives, and was not built.
