# The room left after a zone's loss ignored `edge.capacity`

**State:** fixed
**Cost:** a zone is `short` once the other edges' ceilings are below the load, although victims may pass a ceiling

An independent tester (a model) found it. With three zones of one edge, `edge.capacity = 60` and 150 viewers, the dashboard and `convoy status` showed room for 14,095. Two edges admit 120.

**Cause.** The outlook added up measured rooms alone.

**Fix.** A node counts for no more than its capacity.

**Test.** `ThreeZones.AnEdgeHasNoMoreRoomThanItsCapacity`, and the tester's steps in `web/test/browser/dashboard-faults.test.ts`.
