# Ordering viewings when the store was away

A viewing claims an epoch above the one it reads. If the store has no quorum when the viewing
starts, that read comes late, and may find the epoch of a *newer* viewing on another device. Epochs
alone cannot tell the two apart. This came up on paper, and `tests/edge/saving_test.cpp` pins it.

| Option | Flaw |
|---|---|
| A late claim always gives way | After an outage nobody who started during it could save |
| Watch whether the record is still changing | Misses a viewing that came and went |
| **A viewing's id begins with the cluster's clock, and a claim gives way to a later id** | Needs a clock, as a hint |

Records are still ordered by epoch first. An id from the future is taken for a wrong clock and
ignored, so a clock that jumps back does not lock a student out. A clock that jumps back *during* a
store outage, with two devices, can still let the older viewing win. The id also breaks the tie when
a student stops and plays again so quickly that both viewings read the same epoch.

The claim rides on the viewing's first save rather than on its admission. A player may ask two edges
at once, and only the one it keeps gets a save; and a viewer who leaves before the first frame
leaves the position alone.

## What the simulation added

The paragraph above guessed that the clock could only matter with two devices. Random seeds lost a
position with one.

| Seen | Cause | Change |
|---|---|---|
| An acknowledged position gave way to a stopped viewing's claim | A restarted edge with a slow clock would take *both* ids for the future and fall back on epochs (found by reading; we did not replay that seed) | The stored id is ignored only if it alone is from the future |
| A viewing was superseded by the same player's earlier one | The cluster's clock went back between them | `start` names the player's previous viewing, and the new id is above it |
| "Continue" started from an older viewing's unanswered save | The player went on retrying that save, and trusted it | It is dropped once a newer viewing of the lecture shows a frame |
| Two devices were acknowledged each other's positions | They started in one millisecond and drew the same 11 random bits | An edge counts these bits up |

One case remains, seen in 2 of 3,000 seeds: every machine loses power, the cluster takes its clock
from a machine that is hours wrong, and a first save is held up by a further fault. We considered
sending the viewing's age instead of trusting its id. A request that waits in a frozen edge's socket
then looks young, which is a commoner way to lose the same thing. Keeping the cluster's clock in
etcd so that it never goes back would narrow the case, and is not built. The random seeds no longer
combine wrong clocks with total power loss.
