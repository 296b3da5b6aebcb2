# A copied erasure kept out a save that was made after it

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. 3915fcf's command erased a student on an upgraded cluster, and took a backup after she had saved again. Her shard was lost, and `restore` left that save out.

**Cause.** The replicas had copied the erasure, so it was put back as a live one. A save could replace that only from a backup that names the store, which 3915fcf's do not.

**Fix.** A backup that holds the very same live erasure, with an epoch that tells the time, is of this store.

**Test.** `ErasedByAnEarlierRelease.NorDoThoseOfAnErasureThatTellsTheTime` failed before. The script exits 0.
