# A resume after a refused seek is judged against the old place

**State:** open
**Cost:** none

Seed 2348 found it at b530689b, in a disaster. A viewer who had seen no frame sought frame 592, was refused, paused, and resumed. The player showed 592, and the checker wanted 0.

**Cause, by reading.** After a refusal the checker expects the old place. The C++ player keeps the seek through a pause, and names it again to the checker at a retry, but not at a resume. So this looks like a false alarm.

**No fix was tried.** `Viewing::resume` should name the seek, as `retry_jump` does.

**Test.** `KnownBug.EachOfTheseSeedsHasItsOneProblem`. The random seeds leave that one run out.
