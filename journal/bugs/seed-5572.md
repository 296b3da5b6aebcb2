# A distant resume reaches a faster speed late if its edge is deaf

**State:** open
**Cost:** none

Seed 5572 found it, at a round trip of 80 ms. A viewer resumed with a faster speed that no edge had granted yet.
The buffer played at the old speed after 420 ms, and at the chosen one after 512 ms. No frame or place was wrong.

**Cause.** From the record: the viewer's edge had gone deaf 0.75 s before, and another admitted the booking 12 ms too late. We did not trace when each was asked.

**Fix.** None was tried.

**Test.** `kKnownBugs` in `seeds_test.cpp` expects exactly this problem of the seed.
