# A place that was read during a clock jump stayed hidden

**State:** fixed
**Cost:** none

Found by an independent tester (a model). "Continue" began at 0 after the clock was mended, and the next save removed the place.

**Cause.** `RocksDisk` cached what was left of a value after expiry, though a read writes nothing. The cache then hid what the files held.

**Fix.** The cache gets what the files hold. A jump [no longer hides anything](brief-clock-jump-deletes-untouched-places.md) either.

**Tests.** `ExpiryOnDisk.APlaceThatWasOnlyReadWhileItWasHiddenIsShownAgain`.
