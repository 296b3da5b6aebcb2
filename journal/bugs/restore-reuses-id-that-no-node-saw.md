# A restore can reuse the id of a lecture that no node had seen

**State:** open
**Cost:** a link or a token that names the lost lecture's id opens another lecture

Found by an independent tester (a model). It ingested a lecture, stopped the cluster at once, put an earlier backup of the library in place, and ingested another. Both got the id 100002.

**Cause.** Only nodes remember ids through a restore, and they learn of a new one by their next scan, up to 2 s later. A lecture that is added while all are stopped is unknown to them until they start.
No student can have watched such a lecture, so no saved place passes to the other.

**A cure to try.** `ingest` could tell the cluster of the id before it prints it, as closings do. That leaves lectures that are both added and lost while all nodes are stopped.
