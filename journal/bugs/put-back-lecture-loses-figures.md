# A lecture that was put back lost its figures every hour

**State:** fixed
**Cost:** a deleted lecture's figures stay for a week

An independent tester (a model) found it. New figures appeared, and went at the next clean-up.

**Cause.** A note in `removed/` was taken for proof that the lecture is gone.

**Fix.** The lecture must also be absent, for a whole week. One absence is not enough, as a restore may copy the figures first.

**Test.** `ViewingArchiveTest.FiguresGoAWeekAfterTheirLectureUnlessItWasPutBack`.
