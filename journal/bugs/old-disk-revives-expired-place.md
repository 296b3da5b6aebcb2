# After a power cut, an old disk put an expired position over the acknowledged one

**State:** fixed
**Cost:** with a retention period, catching up after all three restart begins only when all three answer. They could not serve before that anyway

Found by an independent tester (a model). All replicas restarted, one with a disk from before the expiry. 17 to 19 of 20 students had the expired place.

**Cause.** Two replicas exchanged records before they had heard the third, and so before they knew what had expired.

**Fix.** A replica gives a peer nothing until it knows the cut-off, which its answer carries. [Epochs from the clock](K2.md) had already made the script pass, but only with right clocks.

**Test.** `SavedAfterExpiry.AnOldDiskAfterAPowerCutDoesNotReviveTheOldPlace`, which failed before the fix. The script and its control exit 0.
