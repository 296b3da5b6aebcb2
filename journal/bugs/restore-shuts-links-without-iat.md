# After a restore, no link without `iat` opened

**State:** fixed
**Cost:** [K26](K26-spent-link-opens-after-restore.md) was open again

An independent tester (a model) found it, before any release had it. `iat` is optional, but after any restore each new link without it got 401, "This link has been used".

**Cause.** The fix for K26 refused links from before the restore, and took a missing `iat` for 1970.

**Fix.** That fix is undone. Sparing only these links would have left [its trust in clocks](restore-under-fast-clock-shuts-links.md).

**Test.** `SignIns.AfterARestoreANewLinkOpensWhateverItsDate`.
