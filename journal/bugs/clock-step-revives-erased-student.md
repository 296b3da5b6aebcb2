# After a clock was set back, a restore brought an erased student back

**State:** fixed
**Cost:** a backup has one more number, which 0.5.0 ignores

Found by an independent tester (a model). She saved while the clock was two hours fast, and was erased after it was mended.

**Cause.** `restore` compared the time of her save with the time in the ledger.

**Fix.** A backup notes how many lines its ledger had when it began. Whatever `erase` wrote after those covers the backup's records that do not know of it, whatever the times.
Writing the store's own, higher time to the ledger was rejected: it does nothing for an erasure in a new store before the restore, and it would cover later saves.

**Tests.** `Restoring.AnErasureCoversEveryEarlierBackupThoughTheClockWasSetBack`.

**Where only clocks could decide.** A backup of 0.5.0, or one that was made where the ledger was not at hand, was still judged by the times.
Now a place that only its time would spare is left out, and `restore` names the student and fails, unless it is given `--trust-clocks`. `Restoring.AsksBeforeTheClocksAloneBringBackAnErasedStudent` covers that.

Seeded races then found that a record which knew of an erasure dated in the future passed for knowing of every later one. The ledger's order now counts whatever the record knows, and an erasure in the present store is never taken to be known to another's record.
`Restoring.AnErasureInANewStoreHoldsThoughTheLostOnesLiesInTheFuture` covers that.
