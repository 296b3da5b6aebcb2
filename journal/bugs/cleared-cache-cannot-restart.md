# After its cache was deleted, a stream server could not restart without the bucket

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the fixes to lectures.

**Cause.** The recordings were written down only when the catalogue changed.

**Fix.** Each scan looks whether they are still there.

**Test.** `CachedLibraryTest.WhatARestartNeedsIsKeptAgainAfterTheCacheIsDeleted` failed before the fix. The script and its control exit 0.
