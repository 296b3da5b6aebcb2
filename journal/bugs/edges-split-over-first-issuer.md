# After a disaster, two edges disagreed on whose the plain ids were

**State:** fixed
**Cost:** saves that are under way when an edge changes to a new store fail, and are sent again

An independent tester (a model) found it. One edge's acknowledged saves were filed under the earlier platform's students, and lost to their own.

**Cause.** When a client changed to another store, it sent there whatever still waited for the old one. That included the old store's choice of its first issuer, which so
arrived with no ballot. The test showed more: a student's save arrived under the old store's name for them, and overwrote another platform's student.
Only the answers had been guarded against such a change, and not the writes.

**Fix.** Whatever waits fails when a client leaves a store that it had reached.

**Test.** `Issuers.WhatWaitsForALostStoreIsNotWrittenToTheNext` failed before the fix. The script and its control exit 0.
