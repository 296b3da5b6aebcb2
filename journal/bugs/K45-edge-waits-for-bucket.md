# An edge that starts without its bucket plays nothing

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** A lecture is in the stream server's cache. The bucket's server is killed, and the edge restarts.

**Expected.** The cached lecture plays.

**Got.** No frame in 30 s.

**Runs.** 3 of 3. The control passes: the edge keeps running.

**Cause.** By the documents: an edge keeps no descriptions on its disk, and waits for the bucket.

**How ordinary.** A restart during an outage of the bucket.

**Test.** `tests/open_bugs/cluster/K45-edge-waits-for-bucket`, which is expected to fail.
