# A power cut that tore unsynced writes stopped the shard

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Three logs ended in a half-written record, and the shard waited for `accept-loss`.

**Cause.** A bad checksum in the last record counted as damage, since nothing said whether that write had been confirmed.

**Fix.** [The receipt](two-damaged-logs-lose-a-save.md) says so. Whatever follows its seal may be dropped.

**Test.** `Soundness.AWriteThatAPowerCutToreIsNoLoss`, which failed without the fix. `DamageToTheLastConfirmedWriteIsNotTakenForATornOne` guards the other side.

The script and its control exit 0.
