# K31: promise 5's bounds rose to pay for the rate budget

**State:** no bug

**Cost:** none

Found by a reading of the journal. They went from 16, 27 and 240 to 17, 29.5 and 264.

**Cause.** Gentler steering merges more slowly.

**Fix.** None is needed: the promise is a stated fraction.

**Test.** The checker holds the stated bounds.
