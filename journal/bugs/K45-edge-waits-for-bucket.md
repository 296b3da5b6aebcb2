# An edge that starts without its bucket plays nothing

**State:** a limit
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** A lecture is in the stream server's cache. The bucket's server is killed, and the edge restarts.

**Expected.** The cached lecture plays.

**Got.** No frame in 30 s.

**Runs.** 3 of 3. The control passes: the edge keeps running.

**Cause.** By the documents: an edge keeps no descriptions on its disk, and waits for the bucket.

**How ordinary.** A restart during an outage of the bucket.

**Why it stays.** An edge decides who may watch. A lecture that is hidden while no edge or director runs is confirmed, and is then known to the bucket alone.
An edge that starts without the bucket has the same disk, and hears the same from others, whether or not that happened. So it could serve from kept descriptions only by opening such a lecture.
Where a director has run throughout, its word would do. That needs proof of its unbroken run, and every description on each edge's disk, and was not built.

**Test.** `tests/open_bugs/cluster/K45-edge-waits-for-bucket`, which is expected to fail.
