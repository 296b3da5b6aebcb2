# No frame for 3.4 s after an edge froze

**State:** fixed
**Cost:** one more request from a viewer whose request crossed a failure

Found by seed 708142 of the simulation, at 3915fcf.

The cause, fix and test are those of [seed 713866](seed-713866.md). This seed too passes on 3915fcf
with the fix alone.
