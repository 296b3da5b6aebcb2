# A restored upload became a second lecture, whose removal took the first one's original

**State:** fixed
**Cost:** `lectures remove` of an uploaded lecture lists the library; no original is deleted while a description is unreadable

An independent tester (a model) found it. The backup had read `uploads/` during a conversion, and `lectures/` after it.

**Cause.** Only the upload's record said which lecture it had become, and nobody asked who else named an original.

**Fix.** The converter looks for a lecture that names the upload. Every deletion of an original first makes sure that none does. That also covers a restored record that says `receiving`, whose expiry would have deleted it.

**Test.** `UploadsTest.ARecordThatIsOlderThanItsLectureMakesNoSecondOne` and `SweepTest.AnOriginalStaysWhileAnyLectureHasItOrMayHaveIt`.
