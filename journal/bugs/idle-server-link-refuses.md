# A few plays or seeks at once were refused on a nearly idle link

**State:** fixed

**Cost:** On a link with room to spare, lead-ins may hold others' frames up for as much as 265 ms

Found by an independent tester (a model). Eight students played or sought within 35 ms, on servers whose stated links were 12% booked, and 10 of 64 actions were refused.
[The fix for lead-ins on a server's link](lead-ins-overfill-server-link.md) caused it.

**Cause.** The room allowed 40 ms of the link in bursts, whatever its load. That is right only for a full link, which takes 265 ms to work them off. The edge used the same rule, and had the same bug.

**Fix.** The room allows the bursts that the link works off within the covered delay, in what the steady flows leave. A full link allows what it did before.

**Left.** New demand still gets one try at each server, so a herd beyond that allowance is refused at once, with most of its time left.

**Test.** `Shortage.AFewStartsAtOnceFitAServersIdleLink` and `AdmittingOnAStatedLink.AFewStartsAtOnceFitALinkThatIsIdle` fail without the fix. The script exits 0, as do those of both bugs with lead-ins.
