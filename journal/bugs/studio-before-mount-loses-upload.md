# A studio that started before its mount confirmed uploads, and lost them

**State:** fixed

**Cost:** a library has a new file, `identity`. A studio is not ready until a director, an edge or a stream server has answered it

**Found by** an independent tester (a model), on the real programs. It took an upload on the bare mount point, and gave it another course's id. The mount then hid it.

**Cause.** An empty folder passed for a new library, and a studio never asked the cluster.

**Fix.** Every request and every write first compares the library's identity with the cluster's. Commands do too. A cluster that has never had a lecture has none to compare. See [the design](../the-clusters-library.md).

**Test.** `test_a_studio_takes_nothing_until_its_library_is_mounted` in `tests/library/test_own_library.py`.
