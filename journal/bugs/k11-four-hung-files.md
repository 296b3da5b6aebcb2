# K11: four hung lectures stopped every other lecture

**State:** fixed
**Cost:** three threads for each hung lecture, which stay until the server stops

It was a known limit, and an independent tester (a model) showed it. A healthy lecture's viewer was interrupted, and
newcomers got `no_media`.

**Cause.** There were twelve threads, and each lecture may take three.

**Fix.** Whoever takes the last free thread adds another. A read that fails for lack of descriptors is now reported as the
node's trouble, not as damage, which no test here covers.

**Test.** `DiskLibraryTest.ManyHungLecturesHoldUpNoOther`. It failed before the fix. The script and its control exit 0.
