# Kept recordings came back only if their folder was deleted too

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying earlier fixes. After a cleaner deleted the cache's files, a stream server could not restart during an outage.

**Cause.** The folder was listed again only when it had to be made.

**Fix.** It is also listed when its first file is missing. [A later fix](kept-recording-stays-lost.md) looks for every file.

**Test.** `CachedLibraryTest.WhatARestartNeedsIsKeptAgainAfterTheCacheIsDeleted`.
