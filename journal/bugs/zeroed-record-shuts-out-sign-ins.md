# Sixteen zero bytes shut every signed-in student out of an edge

**State:** fixed
**Cost:** none

Found by an independent tester (a model). A power cut during an append can leave a record of `used-links` as zeros. The edge was then ready, but refused every sign-in as a used link, through restarts. It came with [the fix that added the file](K26-spent-link-opens-after-restore.md), and was never released.

**Cause.** The record was loaded as link 0, which is what a token has that is no link.

**Fix.** The load skips such a record. Other damage can only name a link that nobody has, or lose one that the store also holds.

**Test.** `UsedLinksTest.ARecordThatAPowerCutZeroedNamesNoLink`.
