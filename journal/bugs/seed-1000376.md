# A start whose first frame is lost waits too long for a second silent edge

**State:** fixed
**Cost:** none

Seed 1000376 found it. A start took 557 ms, with two of four edges deaf.

**Cause.** The repeated request counted its 470 ms afresh, and so gave the next edge a whole hedge.

**Fix.** Both players ask rivals by the first request's deadline.

**Test.** The scenario "a start whose first frame is lost passes a second silent edge in what is left of its time".
