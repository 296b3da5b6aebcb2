# A deleted cache folder stopped a stream server for good

**State:** fixed
**Cost:** none

An independent tester (a model) found it. With `lost+found` in that folder it did not start.

**Cause.** The folder was made once, and every entry was taken for a file.

**Fix.** Each write makes and locks it again if it has gone. Other entries are left alone.

**Test.** `CachedLibraryTest.ADeletedCacheIsMadeAgainAndOtherFoldersInItAreLeft`. It failed before the fix. The script exits
0, also with `--lost-and-found`, and so does its control.
