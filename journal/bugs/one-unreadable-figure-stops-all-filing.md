# One unreadable file of figures stopped all filing

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Other lectures got no figures.

**Cause.** Filing and erasing gave up at the first exception. So did the listing of uploads.

**Fix.** Each goes on past it. A batch keeps only the part that could not be filed. `erase` does all else and still fails, naming the file, which may hold the student's mark.

**Test.** `ViewingArchiveTest.UnreadableFiguresHoldUpNothingElseAndLoseNothing` and `UploadsTest.AnUnreadableRecordHidesNoOther`.
