# After several erasures in a second, a new press of Play saved nothing

**State:** fixed
**Cost:** none

Seen by an independent tester (a model).

**Cause.** An erasure is dated a second late, for edges' clocks, and after the student's last one. Each added its second to the last one's.

**Fix.** The second is added to the clock alone.

**Test.** `Erasing.AgainAndAgainPutsOffNoLaterPressOfPlay`.
