# An edge with an empty library said that the course had no lectures

**State:** fixed
**Cost:** the list is answered with 503 until a new, empty folder has its first lecture

An independent tester (a model) found it. Its library's disk was not mounted.

**Cause.** The list gave 503 only for trouble, and an empty `lectures/` passed for an empty library.

**Fix.** The list gives 503 until a library has been seen. A node is unready if all its lectures vanish with no note of
removal. One that starts with claims but no lectures denies no lecture.

**Test.** `CatalogueScannerTest.TellsAnEmptyMountPointFromALibraryWhoseLecturesWereRemoved`, which failed before the fix, and
`LectureSiteTest.AnEmptyMountPointIsNoListWithoutLectures`, which fails with it taken out. The script exits 0, also with
`--lectures-only`, and so does its control.

A node that starts on an empty folder is still ready, and sends viewers of ingested lectures to others. It cannot tell that
folder from a new one, on which it must serve synthetic lectures.

Three other scripts ask for the list of an empty folder as a sign of life, and so no longer reach their verdict: `withdrawn-key-still-trusted`, `cut-key-file-taken` and `half-closed-gets-no-answer`.
With `lectures/` made in that folder they exit 0. The project has `CoursePlatform.ReplacesAKeyUnderItsOldIdAndThenWithdrawsIt`, `Tokens.OutlastAKeyFileThatIsCutInsideASecret` and
`Flood.AClientThatHasShutItsSendingHalfIsAnswered` for them.

**Why they cannot pass as they are.** They start a new cluster on an empty folder, and want an empty list. A new cluster whose library
was ingested beforehand, and is not mounted, has the same bytes in every folder, in etcd and in the store, and an empty list would be
wrong there. So no node can tell the two apart, even by asking the others or by a note in etcd that a library was once seen. It refuses,
until the first ingest or the operator has made `lectures/`.
