# Figures got 503 while the library took no writes

**State:** fixed
**Cost:** meanwhile they stay as they were last seen. A course's first reading of a lecture still gets 503

An independent tester (a model) found it, before any release had it. A teacher had read the figures, six more students watched, and the library's disk turned read-only.

**Cause.** Since [K30's fix](K30-two-readings-show-one-student.md), a reading stores what it discloses. It failed if that write did.

**Fix.** It then shows what was disclosed before. If nothing was, it still refuses: a blank would say that too few had watched, and totals that were never stored could differ from the next by one student.

**Test.** `ViewingArchiveTest.ALibraryThatTakesNoWritesShowsTheFiguresThatWereSeenBefore`.
