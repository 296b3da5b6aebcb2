# Ordering viewings when the store was away

A viewing claims an epoch above the one it reads. If the store has no quorum when the viewing
starts, that read comes late, and may find the epoch of a *newer* viewing on another device. Epochs
alone cannot tell the two apart. This came up on paper, and `tests/edge/saving_test.cpp` pins it.

| Option | Flaw |
|---|---|
| A late claim always gives way | After an outage nobody who started during it could save |
| Watch whether the record is still changing | Misses a viewing that came and went |
| **A viewing's id begins with the cluster's clock, and a claim gives way to a later id** | Needs a clock, as a hint |

Records are still ordered by epoch first. At first, an id from the future was taken for a wrong clock
and ignored, so that a clock that jumps back would not lock a student out;
[that could lose a position](#when-the-clusters-clock-jumps). The id also breaks the tie when a
student stops and plays again so quickly that both viewings read the same epoch.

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

## When the cluster's clock jumps

One case remained, seen in 2 of 3,000 seeds: every machine loses power, the cluster takes its clock
from a machine that is hours wrong, and a first save is held up by a further fault. Our first answer
was to stop combining wrong clocks with power loss in the seeds. That hid the fault. Five short tests
in `saving_test.cpp` then showed a late claim displacing an acknowledged position, in five ways.

Two ids cannot say which viewing is newer once the clock has jumped, so the edge can only choose
which mistake to make. Claiming wrongly loses an acknowledged position. Giving way wrongly costs one
sitting's saves, and the player is told. The edge now uses what it knows without the clock, and
gives way in doubt:

| The stored viewing | The claim gives way if |
|---|---|
| Is the same player's: ids end in a tag that a player keeps | Its id is higher. This is exact |
| Is read within 2 s of this edge admitting the start | Its id is higher, and not alone in being from the future |
| Has an id from the clock, which this edge has seen run steadily since the start | Its id falls between the start and now |
| Any other | Its id is higher, or the claim's own id shows that the clock has gone back |

A claim whose write fails is also judged again, since the id breaks a tie of epochs.

Seeds 0 to 6,399, of which 1,280 are disasters, with wrong clocks in every weather (the last row
reads 38 at commit `cc4533e`, where other changes had given each seed a different run):

| Rule | Seeds with a position lost | Seeds in which the newest viewing gave way |
|---|---|---|
| Ignore an id from the future | 0, but the five tests fail | 2 |
| The table above without its third row | 0 | 64 |
| **The table above** | 0 | 42 |

We guessed that giving way would stay rare enough for the seeds to forbid it. It did not: all 42 are
disasters, and in a sample nearly all were viewings that had changed connection before their first
acknowledgement, so no edge knew their age. Each disaster therefore runs twice. With right clocks it
is judged as before; with wrong ones it may refuse a claim, and must lose no position. Seed 3,008 did
report a lost position, falsely: the checker took a stopped viewing's resent save for the next
lecture's.

We considered sending the viewing's age instead of trusting its id. A request that waits in a frozen
edge's socket then looks young, which is a commoner way to lose the same thing.

## What remains

An older viewing can still win against *another* player's, if the cluster's clock jumps and:

- the two began within 2 s of each other, or share a tag (1 pair in 2,048);
- it goes back and passes the older id again before that viewing claims on a new connection;
- the older viewing's edge is cut off from the directors, and does not see the jump; or
- the older viewing's write was already on its way, or on one replica, with the same epoch.

These come from reasoning; no seed has shown one. A cluster clock that is kept on disk and never
goes back would remove them and most of the needless giving way. It is not built.
