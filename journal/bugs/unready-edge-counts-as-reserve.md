# An edge that could serve nobody counted as the reserve

**State:** fixed
**Cost:** while an edge is unready, the others take fewer newcomers

An independent tester (a model) found it. It was also a lead from reading, and was mended with [another bug](drain-leaves-keyless-edge.md) before the report came.

**Cause.** `Roster::review_room` left out only edges that drain.

**Fix.** It leaves out those that the map passes over.

**Test.** `Roster.AnUnreadyEdgesRoomIsNoReserve`, which failed without the fix.

The script and its control exit 0.
