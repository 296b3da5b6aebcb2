# Viewers paused on an unready edge could not resume anywhere

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Every edge answered `edge_full`, though two had room.

**Cause.** The unready edge kept its share, so the others counted as crowded and declined its viewers.

**Fix.** An edge that has been unready for 3 s, while another is ready, is shown as full and spent, and has no share of the viewers.

**Test.** `Membership.AnUnreadyEdgeIsNoRefugeAndCannotTakeOverFromTheLastReadyOne`. It failed with the fix taken out. It checks the mark in the map; only the script shows the shares.

The script and its control exit 0.
