# One costly second closes a young node

**State:** fixed, but for the first three seconds

**Cost:** A node's room grows sooner when its work becomes much cheaper

Found by [the runs with stored video](../stored-video.md). A node that met a rival just after its start refused newcomers, with idle cores.

**Cause.** That one reading set the price of work, and the peak that makes a price believable. Both fade over minutes, and the refusals kept away the work that would have corrected them.

**Fix.** The price never stays more than a quarter above what the last seconds' work took, and the peak is valued at the present price. A core that stays slow stays dear, unlike with [clipped readings](../jammed-links.md#other-leftovers-of-admission).
For about three seconds the node still refuses. Until cheaper readings come, it sees just what a slow core shows.

**Test.** `Capacity.ReopensAYoungNodeSoonAfterOneCostlySecond` fails without the fix. `Capacity.KnownBugAYoungNodeRefusesJustAfterOneCostlySecond` shows what is left.
