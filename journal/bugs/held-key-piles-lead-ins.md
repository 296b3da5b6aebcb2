# The last seek of a held arrow key waits behind the lead-ins of the others

**State:** open

**Cost:** On a clean 3 Mbit/s link the first frame takes 0.7 to 1.1 s after ten repeats

Found by an independent tester (a model), and also in 3915fcf. One seek to the same place took 425 to 429 ms.

**Cause.** Each repeat sends its own request. The edge admits each and writes its lead-in, which [cannot be taken back](still-delays-play.md).

**No fix was tried.** Keys could seek only when they are let go, as a drag does. That changes what a held key shows, and what is saved if the page closes meanwhile.

**Test.** "the last seek of a held key waits behind the lead-ins of the others", in `KnownBug` of `web/test/renditions.test.ts`.
