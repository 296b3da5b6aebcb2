# A restore gave the places of a platform with no issuer to an issuer that was tried once

**State:** fixed
**Cost:** none

Found by an independent tester (a model). Under 3915fcf a store met an issuer, and then ran with none. After a disaster and a restore, every student continued at 0.

**Cause.** In such a store both platforms have the plain ids. The new store had given them to `none`, and the restore renamed the backup's for the issuer.

**Fix.** No byte says whose each id is, and [the opposite case](upgraded-backup-not-renamed.md) has the same bytes. The config tells them apart: with no issuer there, the ids go to `none`.

**Test.** `Issuers.IdsThatTwoPlatformsSharedStayWithTheOneInTheConfig`.
