# A modest file copy took a half-full node's reserve, also after it had ended

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying [an earlier fix](other-traffic-empties-room.md). After 25 s of 30 Mbit/s beside 38 of the edge's own, 8 of a dead peer's viewers stood still for up to 12 s.

**Cause.** Other traffic that was less than the node's own still went into the price of a byte.

**Fix.** A byte costs at most a fifth more than on the list. The rest is subtracted for as long as it lasts, which is also right for a dearer tunnel. So a copy can still leave the price up to a fifth too high for minutes.

**Test.** `Room.DoesSoThoughItIsLessThanItsOwn` failed before. The script exits 0.
