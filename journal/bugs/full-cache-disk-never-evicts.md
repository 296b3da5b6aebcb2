# Once a cache's disk was full, no uncached lecture played again

**State:** fixed
**Cost:** one look at the disk's room for each chunk

An independent tester (a model) found it. Two caches on one disk filled it to the last byte.

**Cause.** The room was measured once, and a chunk that could not be written was thrown away.

**Fix.** The room is measured at each write, and old chunks make way. A read keeps what was fetched for it, whatever the
cache does.

**Test.** `CachedLibraryTest.ADiskThatTakesNothingStopsNoStreamAndIsUsedAgainLater`. It failed before the fix. It makes
writes fail; only the script fills a real disk. The script exits 0, also with `--one`, and so does its control.
