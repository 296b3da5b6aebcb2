# The last seek of a held arrow key waits behind the lead-ins of the others

**State:** fixed for keys. Open for a script that seeks 30 times a second

**Cost:** On a clean 3 Mbit/s link the first frame takes 0.7 to 1.1 s after ten repeats

Found by an independent tester (a model), and also in 3915fcf. One seek to the same place took 425 to 429 ms.

**Cause.** Each repeat sends its own request. The edge admits each and writes its lead-in, which [cannot be taken back](still-delays-play.md).

**Fix.** A key's repeats only move along the bar, with its thumbnails, and it seeks when it is let go, as a drag does. A page that closes meanwhile saves where the first press led.

**Tests.** "a held arrow key moves along the bar, and seeks when it is let go" in `web/test/browser/course.test.ts`. What is left: "the last seek of a held key waits behind the lead-ins of the others", in `KnownBug` of `web/test/renditions.test.ts`.
