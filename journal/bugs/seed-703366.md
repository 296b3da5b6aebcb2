# 5 s of play with no save when an edge froze during play from memory

**State:** fixed
**Cost:** one more request from a viewer whose request crossed a failure

Found by seed 703366 of the simulation, at 3915fcf.

The save waited as long as the refused request did. The cause, fix and test are those of
[seed 711061](seed-711061.md). This seed too passes on 3915fcf with the fix alone.
