# An outdated ledger brought an erased student back

**State:** fixed where etcd outlives the store
**Cost:** `erase`, `sign-out`, `backup` and `restore` each call etcd, and wait up to two seconds for each member that is silent

Shown by an independent tester (a model). The ledger is copied with a backup, a student is erased, and the store and the ledger are lost. The copies brought her back.

**Cause.** The new disks, the backup and the copy have the same bytes whether or not she was erased. Only a record that outlives the loss can tell.

**Fix.** A command that writes the ledger notes [its erasures and sign-outs](backup-vouches-for-outdated-ledger.md) in etcd, under the store's name. `restore` refuses a ledger that lacks a line which was noted for the backup's store or a later one.
A single note would not do: the first nightly backup of the new, empty store would overwrite it. Copying the missing lines back was rejected, as a line's place in the ledger says which backups it covers.

**Test.** `StoreCommands.AnOutdatedCopyOfTheLedgerIsRefusedUntilItsOwnStoreHasMendedIt`.

**What is left** has no fix: if etcd is lost too, nothing remains that knew of the erasure. `KnownBug.AnOutdatedLedgerRevivesAStudentIfNothingElseIsLeft` shows it.
If etcd only does not answer, `restore` says so and goes on, because the store must be able to return without it.

A reviewer (a model) adds that `erase` only warns if etcd is away. Until the next backup, nothing then notes that erasure.
