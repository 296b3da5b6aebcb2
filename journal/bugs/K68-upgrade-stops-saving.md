# The upgrade from 0.4.0 stops saving

**State:** a limit
**Cost:** none

`tests/audit/upgrade.py` found it. Under 300 viewers, saving stopped for 8 s, which counted about 700 violations of promise 4. No acknowledged position was lost.

**Cause.** 0.5.0 turned a position into a list of places, and changed the store's protocol with it. Replicas answer no edge of 0.4.0, so its viewers save again only once they are on an upgraded edge.

**No fix was tried.** 0.4.0 cannot be changed. Replicas would have to speak its protocol too, and form quorums with its replicas, which cannot hold a list. That is a second store, kept only for old programs.
The upgrade from 0.5.0 goes one node at a time. In one run to 4375f4a8, under 300 of 0.5.0's players, it broke no promise, and the slowest save took 0.82 s.

The upgrade from 0.6.0 [pauses saving too](../stored-rows.md#the-gate), for the same reason. It is a step in the changelog.

**Test.** None in CI, as the audit needs a build of 0.4.0.
