# A passing I/O error on three disks stopped the shard

**State:** fixed
**Cost:** after such an error a replica checks all its files before it returns

An independent tester (a model) found it. One failed `fdatasync` on each of three replicas needed `accept-loss`.

**Cause.** Any EIO led to a salvage, and a salvaged disk counts as lost.

**Fix.** EIO only casts doubt. Reopening then reads every block and checks [the receipt](two-damaged-logs-lose-a-save.md), and salvages only if that fails. A write that fails while it opens is tried again later. Opening copies the log into a new, synced table, so pages that the kernel dropped after the failed sync are not relied on.

**Test.** `Soundness.SyncsThatFailForAWhileAreNoLoss`, `AReadThatFailsOnceIsNoLoss` and `AVolumeThatIsAwayForAWhileIsNoLoss`, which failed without the fix.

The script and its control exit 0.
