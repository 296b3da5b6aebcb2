# Two readings of the figures showed one student's viewing

**State:** fixed
**Cost:** after a span has been read, up to four later students of it are held back, perhaps for good. A reading may write to the library

An independent tester (a model) found it. A teacher read the figures before and after one student watched, and the difference was that viewing.

**Cause.** The least of five held for totals, and not for their changes.

**Fix.** Each span has two totals: what teachers have seen, and what has come since, with its own count of students. A reading moves the second into the first if it has five, and stores that before it answers.
Moving them at each filing would hold students back although nobody had looked. This way a first reading is exact.

**Test.** `ViewingArchiveTest.TwoReadingsOfTheFiguresDifferByFiveStudentsOrNone`.
