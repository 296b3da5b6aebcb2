# Erasing students blanked the figures of others

**State:** fixed
**Cost:** a mark has 31 bits, and so is its student's alone until a span has five. Upgrade all studios together: one of 0.5.0 may count a student twice in figures that a newer one has written

An independent tester (a model) found it. After 2,000 students who had watched nothing were erased, 7 of 40 lectures with five students said that too few had watched.

**Cause.** A mark had 16 bits, and an erasure drops every mark that equals the student's.

**Fix.** With 31 bits, 10,000 erasures drop five marks in a million. The low 16 bits are the old mark, so a student whom 0.5.0 counted is not counted again, and can still be erased.

**Test.** `ViewingArchiveTest.AnErasureLeavesTheMarkOfAnotherStudentWhoseShortMarkIsTheSame`, and `Figures.AShortMarkOfAnEarlierReleaseIsStillItsStudents`.
