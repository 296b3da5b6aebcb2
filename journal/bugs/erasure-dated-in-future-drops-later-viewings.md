# After a fast clock was mended, `erase` dropped later summaries too

**State:** fixed
**Cost:** new notes, `viewings/erased/TIME.STUDENT.ROW`

An independent tester (a model) found it. A student who watched after the erasure had no summary.

**Cause.** The erasure took the date of the latest stored row, which was 20 days ahead.

**Fix.** It keeps its own date, and names each stored row that is dated later by its id, which also covers later revisions. A row that is dated later and not stored yet is covered only by the edge's lead. An erasure that is made while the studio's clock is still fast has that clock's date.

**Test.** `ViewingArchiveTest.AnErasureOfWhatAFastClockHasDatedSparesLaterViewings`.
