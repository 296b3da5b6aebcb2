# One old disk brings back a student whom 3915fcf erased

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. 3915fcf saved, took a backup and erased. After the upgrade her shard lost its disks, and the restore left her out. Then one disk from before the erasure returned, and her place was back.

**Cause.** With a backup of that release, its erasure is put back as a restored one, which any live save outranks.

**What failed.** It was first put back as a live one. That [kept out what she had saved afterwards](earlier-releases-erasure-has-no-copy.md), which is worse, as `erase` can be run again. A counted epoch does not prove that a backup is of this store, so such a save cannot be let through. Nothing else was tried.

**Test.** `KnownBugOfAnEarlierErasure.AnOldDiskUndoesAnEarlierReleasesErasureThatWasMended`.
