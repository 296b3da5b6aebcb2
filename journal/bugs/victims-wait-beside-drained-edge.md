# Victims wait for good beside a drained edge that is running and empty

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** One of two edges is drained, as for maintenance. The other is killed.

**Expected.** The viewer goes on within 3 s at the drained edge, as a last resort.

**Got.** Her picture stands still for all the 20 s that are watched, and the player reports that the cluster is unreachable.

**Runs.** 3 of 3. The control passes: the edge is undrained first.

**Cause.** She dials only the dead edge, so her route seems to leave the drained one out. By reading, src/roles/edge/connections.cpp would refuse her there as `draining`. O5 says that a drain holds, so stating this limit would also do.

**How ordinary.** One crash during maintenance of two edges.

**Test.** `tests/open_bugs/cluster/victims-wait-beside-drained-edge`, which is expected to fail.
