# With a new cluster secret, an outdated ledger brought an erased student back

**State:** fixed
**Cost:** after a change of secret, `restore` needs `--without-ledger`, unless the backup's store has been backed up since

Found by an independent tester (a model). The store, the ledger and the keys were lost, but not etcd. With new keys and an old copy of the ledger, `restore` warned and exited with 0.

**Cause.** [Notes](K28-outdated-ledger-revives-erased-student.md) that could not be decrypted counted as none.

**Fix.** `restore` refuses if there are such notes, and no readable one of the backup's store. It cannot say what the ledger lacks, so the operator must judge by its date.

**Test.** `StoreCommands.NotesUnderAnEarlierSecretVouchForNoLedger`.
