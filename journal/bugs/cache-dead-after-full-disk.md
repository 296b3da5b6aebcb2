# A stream server that started on a full disk played nothing

**State:** fixed
**Cost:** up to 256 MiB of memory while the disk fails or is nearly full

An independent tester (a model) found it. Even once there was room, every play got `no_media`, and nothing showed trouble.

**Cause.** The cache's bound was 0 for good, and an index and its frames pushed each other out without end.

**Fix.** As in [full-cache-disk-never-evicts](full-cache-disk-never-evicts.md). Chunks that the disk does not take stay in
memory, and `convoy status` says so.

**Test.** `CachedLibraryTest.ACacheThatCannotHoldOneReadStillPlays` and
`ADiskThatTakesNothingStopsNoStreamAndIsUsedAgainLater`. Both failed before the fix. The script exits 0, also with
`--while-running`, and so does its control.

A tester also saw 3 of 40 viewers interrupted with `cache_mib = 100`. Chunks that push each other out may be the cause, but
that run was not repeated.
