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
