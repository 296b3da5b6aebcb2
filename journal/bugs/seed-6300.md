# On a full server of ten slots, a booked viewer was let go and stalled

**State:** open
**Cost:** none

Seed 6300 found it at b530689b, with no fault. A viewer played from their buffer, with a booking that had been admitted. They were then detached with `no_slot`, twice, and their screen stood for 1.37 s.

**Cause.** Not traced. It may be a regression of [returning overtaken requests' slots at once](seed-1402757.md), or what was left of [an older bug](overtaken-seek-loses-stream.md). No fix was tried.

**Test.** `KnownBug.EachOfTheseSeedsHasItsOneProblem`. The random seeds leave that one run out.
