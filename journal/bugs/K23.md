# A window holds too many frames after a queue vanishes, or after a burst

**State:** open
**Cost:** none

Known from the audits before 3915fcf. No fix was tried.

`KnownBug.ALongQueueThatVanishesOverfillsAWindow` shows it with a delay of 100 ms that ends at once.
[Seed 719281](seed-719281.md) shows the burst, which has no test.
