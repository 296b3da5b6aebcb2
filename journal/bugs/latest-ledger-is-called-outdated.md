# The latest ledger was called outdated for good

**State:** fixed
**Cost:** a backup beside an outdated ledger reads the store once more

An independent tester (a model) found it. etcd lost its data, and one backup ran beside an old copy of the ledger. From then on `backup`, `erase` and `restore` failed with the original.

**Cause.** The backup mended the copy with the store's time of an erasure, a second after the one that `erase` wrote, and etcd noted that time. Notes are compared exactly, but a backup added only erasures of a later day.

**Fix.** Where a note is later than the ledger, a backup adds the store's own time. The original is still called outdated until that backup, which the message advises. Comparing notes by the day would have hidden a second erasure on one day.

**Test.** `StoreCommands.ABackupMendsTheLatestLedgerAfterEtcdHasNotedACopy`. It fails without the fix.
