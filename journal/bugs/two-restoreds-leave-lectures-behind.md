# Two runs of `lectures restored` left lectures that could not be released

**State:** fixed
**Cost:** none

Found by an independent tester (a model). Both exited with 0, and some hidden lectures gave 503.

**Cause.** Each run begins a hidden lecture's lineage anew at its own generation. The second thereby dropped the first one's closing, although that had a higher number, so the description seemed to lack it.

**Fix.** A lineage that begins anew keeps the closings above its new beginning.

**Test.** `MediaFolderTest.ALineageThatBeginsAnewKeepsItsLaterClosings`.
