# A node that took a new seat still applied the erasures of its earlier one

**State:** fixed
**Cost:** none

Found by a model that read the code, and reproduced by a test on RocksDB. A retired node that is seated again discards its positions. It kept its index of their erasures, on disk and in memory.
If the shard had lost an erasure since, and the student had saved under a lower epoch, that node dropped her save and answered with the erasure, which a read writes back to the others.

**Cause.** The index lies outside the range of keys that is discarded.

**Fix.** The same write discards that part of the index. It does so too for slots that have moved to another shard.

**Test.** `RocksDiskTest.AnErasureThatIsDiscardedCoversNothingAndTheOthersStillDo`.
