# A restore deleted later saves of a student who was erased under a fast clock

**State:** fixed
**Cost:** the ledger's lines have one more field, which 0.5.0 ignores

Found by an independent tester (a model). She came back, the store was lost, and she saved in the new one. `restore` deleted that and said nothing.

**Cause.** The ledger's time lay in the future, and `restore` deleted every place that was dated before it.

**Fix.** `erase` names its store in the ledger's line. Such a line covers no save of a store that the ledger took on further down, be it live or in a backup.
In the same store, an erasure that is dated in the future deletes nothing, and `restore` names the student. It also counts the places that it does delete.

**Tests.** `Restoring.AnErasureUnderAFastClockCoversNoSaveInALaterStore`, `Restoring.AnErasureThatIsDatedInTheFutureDeletesNoSaveAndIsNamed` and `Restoring.CountsTheErasedPlacesThatItDeletes`.

**Where only clocks could decide.** If one store lost the erasure with a shard's disks, she saved before true time reached the erasure's date, and `restore` ran after that date, her save was still deleted.
Its record has the same bytes as one from before the erasure on old disks. Now a live save is deleted only if the backup holds it and the ledger's order puts the erasure after that backup.
Otherwise `restore` keeps it, names her and fails, until the operator erases her or passes `--trust-clocks`. `Restoring.AsksBeforeTheClocksAloneDeleteASave` covers that.
