# A drain kept offering an edge that viewers could not use

**State:** fixed
**Cost:** a stream whose first offer fails for another reason may go to an edge that does not own its band

An independent tester (a model) found it. One of three edges was ready, but out of the viewers' reach or with a clock 30 days ahead. Another's drain took its whole 60 s, and broke the runs of 17 of 28 viewers.

**Cause.** `Router::refuge` always named the first edge that the map showed with room.

**Fix.** An edge counts the offers that a stream's viewers, or an idle viewer, did not take up. Each leads to the next edge with room, in a drain and in shedding.
Avoiding the edge for all streams was rejected: an offer also fails when its one viewer happens to seek, and a healthy drain would then scatter.

**Test.** `Drains.PassOverAnEdgeThatViewersCannotReach`.
