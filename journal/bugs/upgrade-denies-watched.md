# A lecture that was begun before the upgrade and finished after it was not watched

**State:** fixed

**Cost:** such a lecture counts as played up to its place, even if the student had jumped there

Found by an independent tester (a model). A student stopped at 0:30 of 0:40 under 0.6.0, and played the rest after the upgrade. The card said *Partly watched*. That would have met nearly everyone who was in the middle of a lecture. No release had the bug.

**Cause.** 0.6.0 kept no record of play, and what was not known counted as not played.

**Fix.** The lecture is watched once nine tenths of what follows that place are played, or all but 2% of the lecture, which is where 0.6.0 drew its line.

**Test.** `Rows.ALectureThatWasBegunBeforeRowsIsWatchedOnceItsRestIsPlayed`.
