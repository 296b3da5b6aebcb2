# Places saved before a restore went to another issuer's students

**State:** fixed
**Cost:** a restore that renames students leaves out the backup's erasures, and says so

Known from [the design](../issuers.md). An independent tester (a model) showed it (`known-K3`): the new platform's student 17 saved 3333 in a new store, and after the restore the old platform's 17 had it.

**Cause.** The backup's older claim took the plain ids back from the issuer that was using them.

**Fix.** A store's choice never changes. `restore` gives an empty store the backup's choice, and otherwise renames the backup's students to suit the store's.
An erasure holds only a hash, so it cannot be renamed, and would hit the other platform's student. It is applied to the backup and then left out.

**Test.** `Issuers.ABackupKeepsThemApartInANewStoreWhicheverStartsFirst`, which fails without the renaming. The script and its control exit 0.
