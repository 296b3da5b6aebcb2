# A studio without its mount acknowledged notes on viewings

**State:** fixed

**Cost:** one small read for each write to a folder

**Found by** an independent tester (a model), on the real programs. Six students watched while the folder was unmounted, and the figures stayed blank.

**Cause.** A batch was stored before the library was looked at.

**Fix.** No draft, and so no write, is made in a folder that lacks the cluster's identity. The edge keeps its notes. See [the design](../the-clusters-library.md).

**Test.** `OwnLibraryTest.NothingIsWrittenUnderAMountThatWasLost`.
