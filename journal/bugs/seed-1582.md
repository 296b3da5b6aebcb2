# A recovery was braked by holds for another step back

**State:** fixed
**Cost:** none

Found by seed 1582 of the simulation, once holds named [every message of a burst](seed-719281.md). A screen had 5.2% too few frames in one window.

**Cause.** With no quorum, the edge sent a victim back with companions and lowered the holds by that step. The player had just gone back by itself, 21 frames less, and recovered on the same connection. The edge kept its brake, which now held frames too early.

**Fix.** A recovery clears the brake, as the player sends its holds anew.

**Test.** `Braking.HoldsFromBeforeARecoveryDoNotHoldBackItsFrames`. It failed before the fix.
