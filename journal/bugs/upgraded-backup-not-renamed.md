# An upgraded store's backup was restored to the students of `none`

**State:** fixed
**Cost:** none

Found by an independent tester (a model). The new store had first met an edge with no issuer. `restore` succeeded, and the platform's students had no places.

**Cause.** A store that 3915fcf founded gives the plain ids to `none` too, and the restore took that for agreement between the two stores.

**Fix.** It renames whenever the two first issuers differ.

**Test.** `Issuers.AnUpgradedStoresBackupGoesToItsIssuerWhereNoneWasFirst`.
