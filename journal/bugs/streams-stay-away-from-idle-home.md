# In a nearly full cluster, streams never move back to their own zone's idle servers

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger** Three zones carry 117 of the 120 streams that they admit. North's two stream servers are drained, and undrained.

**Expected** North's edge moves its streams back "once there is room". That changes no total.

**Got** After 30 s it still takes 32 of its 39 streams from other zones, with 53 of north's 60 slots free.

**Runs** 2 of 2. With 90 streams, all come back.

**Cause** (by reading) `SourcePool::bring_some_home` (`roles/edge/source_pool.cpp`) and `ServerLinks::room_at_home` treat a move as a newcomer's demand. A full cluster leaves an empty server no room for newcomers.

**How ordinary** Maintenance, or a server's return, at the peak.

**Test.** `tests/open_bugs/core/streams-stay-away-from-idle-home`, which is expected to fail.
