# One simulation reported a wrong "continue"

**State:** fixed
**Cost:** none

Seed 9309893 found it at 69cf4110: "continued from frame 149, but the saved position was 17". The cluster was right.

**Cause.** The student left lecture 0 at frame 17, and that save got no answer. They played lecture 2 past its frame 17, and saved 149. The player then repeated the first save, on a connection for lecture 0.
The checker was not told a save's lecture, and took any frame that the screen had lately shown for the present one's. That guess could also have hidden a missing save.

**Fix.** The player's event names the lecture.

**Test.** `Resume.AnotherLecturesLateSaveIsNotTakenForOneOfTheFramesOnTheScreen`. The seed passes, with those saves at the same times.
