# Erasures filled etcd

**State:** fixed
**Cost:** each `erase`, `sign-out`, `backup` and `restore` reads one key for each earlier erasure

An independent tester (a model) found it, before any release had it. After about 10,000 erasures etcd's 2 GiB were full, and a restarted director was never elected.

**Cause.** Each command rewrote [one note](backup-vouches-for-outdated-ledger.md) of all erased students, and etcd keeps every value that a key has had until it is compacted.

**Fix.** A command adds a key with only the marks that etcd lacks, and a nightly backup as a rule adds none. Nothing is overwritten, so two machines cannot lose each other's marks, and the limit of 39,000 students is gone.
The notes are now encrypted too: whoever reached etcd could tell from them that a guessed id was erased.

**Test.** `StoreCommands.AnErasureWritesToEtcdOnlyWhatIsNew`.
