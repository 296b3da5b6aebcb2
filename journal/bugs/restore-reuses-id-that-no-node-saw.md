# A restore reused the id of a lecture that no node had seen

**State:** fixed, but for a limit: a lecture that is added and lost while its writer reaches no node and no node's disk
**Cost:** one question to up to 16 nodes for each new id. A silent node adds 1 s, at most once in 6 s

Found by an independent tester (a model). It ingested a lecture, stopped the cluster at once, put an earlier backup of the library in place, and ingested another. Both got the id 100002.
A link or a token that named the lost lecture then opened the other.

**Cause.** Only nodes remember ids through a restore, and they learnt of a new one by their next scan, up to 2 s later. A lecture that was added while all were stopped was unknown to them until they started.

**Fix.** A writer tells edges and stream servers of an id before it uses it. They write it down at once, and pass it to the director. The director is not told first, as it has no disk.
If none answers, [the director is told](half-down-cluster-reuses-id.md), and a command leaves the id in the data folders that are on its machine, which commands and nodes read.

**Rejected.** Waiting until the cluster has read the id adds up to 2 s to every ingest, and does nothing for a stopped cluster.

**Test.** `test_an_id_that_no_node_has_read_is_not_used_again` in `tests/library/test_own_library.py`, which failed without the fix.
