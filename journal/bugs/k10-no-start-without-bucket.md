# K10: a stream server that restarted without its bucket played nothing

**State:** fixed
**Cost:** a small file for each lecture, on each stream server

It was a known limit, and an independent tester (a model) showed it. The lecture was wholly cached.

**Cause.** A node kept no descriptions.

**Fix.** A stream server keeps what it needs to read each recording, and starts from that until it can list the bucket. The
copy has no courses or releases, which a stream server never judges.

**Test.** `CachedLibraryTest.AServerThatRestartsWithoutTheStorePlaysItsCacheButAnEdgeWaits`. It failed before the fix. The
script and its control exit 0.

An edge still waits, on purpose. It decides who may watch, and a lecture may have been postponed or removed while it was
down, so a kept copy could open it. A stream server's copy opens nothing that the asking edge's own catalogue does not.
