# A paused viewer left an edge that stalled for 0.6 s

**State:** open
**Cost:** none

The audit's `stalls` showed it once, in [the last check of 0.5.0](../last-check-0.5.0.md).

**Wrong guess.** That page blames the age of the edge's last beat. But both players allow 0.7 s from when the next beat is due. "an edge that stalls for 600 ms just before a beat is due keeps a paused viewer", in `tests/scenarios/failures.txt`, passes with no change to either.

**Cause.** Not found. No test shows it.
