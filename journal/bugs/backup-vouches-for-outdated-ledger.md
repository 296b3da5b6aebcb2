# A backup made an outdated ledger pass

**State:** fixed
**Cost:** etcd's note grows by 40 bytes for each student who is erased or signed out, in each store that used the ledger. At first [that filled etcd](erasures-fill-etcd.md)

An independent tester (a model) found it. A shard was lost, and an older copy replaced the ledger. `restore` refused the copy, but took it after the next backup, and six of eight erased students were back.

**Cause.** [K28's fix](K28-outdated-ledger-revives-erased-student.md) noted only the ledger's last line. A backup replaced that note, trusting that the store had given the ledger every erasure.

**Fix.** The note has the latest time of each student's erasure and sign-out, and only grows. A ledger passes if it has them all, wherever it got them. A backup whose ledger still lacks one exits with 3.
Only `erase --new-ledger` starts the note afresh, and that ledger covers no earlier backup.

**Test.** `StoreCommands.ABackupOfAStoreThatLostAnErasureDoesNotVouchForAnOutdatedLedger`.
