# One old disk brings back a student whom 3915fcf erased

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. 3915fcf saved, took a backup and erased. After the upgrade her shard lost its disks, and the restore left her out. Then one disk from before the erasure returned, and her place was back.

**Cause.** With a backup of that release, its erasure is put back as a restored one, which any live save outranks.

**What failed.** Both attempts mend the expected failure, and lose places instead. That is worse, as `erase` can be run again.

| Attempt | Counter-example |
|---|---|
| Put the erasure back as a live one | It [keeps out what she saved afterwards](earlier-releases-erasure-has-no-copy.md) |
| The same, and a backup that holds that very erasure puts her later saves back as live ones | She saves 70 and then 80, with a backup after each. Restoring both leaves 70, which now passes for a student's own save: `ErasedByAnEarlierRelease.ItsCopiesKeepOutNothingThatSheSavedAfterwards` |

**Why no rank will do.** The erasure must outrank the old disk's live save, and her later save must outrank the erasure. So that later save must be live too, since every live record outranks every restored one, in 3915fcf as well.
A live save with a counted epoch has the same bytes as one that an edge of 3915fcf has made since the loss, which no restore may replace. So it holds off every later backup.
That leaves a new kind of record, and stored formats must stay as 3915fcf reads them.

**Test.** `KnownBugOfAnEarlierErasure.AnOldDiskUndoesAnEarlierReleasesErasureThatWasMended`.

**In 0.5.0.** The [ledger](../erasure-ledger.md) gives the erasure a time, and `restore` writes it as a generation, above every counted epoch. `ErasedByAnEarlierRelease.SheStaysErasedThroughARestoreAndAnOldDisk`.
