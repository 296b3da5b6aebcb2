# A drain offered its viewers only to an edge that could not serve

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Of 40 viewers, 24 were offered the unready edge again and again, beside an idle one.

**Cause.** The map did not show that an edge is unready.

**Fix.** An edge that has been unready for 3 s, while another is ready, is shown as full and spent, and has no share of the viewers.

**Test.** `Membership.AnUnreadyEdgeIsNoRefugeAndCannotTakeOverFromTheLastReadyOne`. It failed with the fix taken out.

The script and its control exit 0.
