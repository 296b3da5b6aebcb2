# A salvage put an expired position over the acknowledged one

**State:** fixed
**Cost:** none

Found by an independent tester (a model). Students came back to expired lectures and saved. After one replica's salvage, 18 of 20 had the expired place, on every replica.

**Cause.** Expiry let epochs begin again, and a salvage merged every version of a key in every file.

**Fix.** [Epochs from the clock](K2.md) already made the script pass, but one wrong clock would have undone that. So a salvage also takes the version with the latest day:
on one disk that includes the earlier ones, unless they had expired.

**Test.** `ErasureOnDisk.ASalvageDoesNotPutAnExpiredPlaceOverANewOne`, which failed before the fix. The script and its control exit 0.
