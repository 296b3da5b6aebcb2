# Before the first lecture, a bare mount point passed for the library

**State:** fixed
**Cost:** a new folder needs `convoy lectures begin`

Found by an independent tester (a model), by reading. Lectures went to the disk beneath, and were gone once the volume was mounted.

**Cause.** The first ingest or upload began a library in any empty folder.

**Fix.** Only [the operator](../the-operator-begins.md) does.

**Tests.** `OwnLibraryTest.NothingIsWrittenUnderABareMountPointBeforeTheFirstLecture`, and `test_only_the_operator_begins_a_library` in `tests/library/test_own_library.py`.
