# A restore undid a later cut-off for links

**State:** fixed
**Cost:** none

Shown by an independent tester (a model). The shard with the cut-off lost its disks, the operator ran `links --refuse-until now`, and a restore made the refused link open again.

**Cause.** Orders were numbered from what the store held, so from 1 again after the loss, and the backup's higher number won.

**Fix.** An order's number is the store's clock, or the next number if that is higher, which also outranks an old disk. As a clock can be wrong, a restore writes the backup's orders only if they refuse more than the store does.

**Test.** `SignIns.NoRestoreOpensALinkThatTheStoreRefuses`.
