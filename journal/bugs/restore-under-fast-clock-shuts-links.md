# A restore under fast clocks shut every new link

**State:** fixed
**Cost:** [K26](K26-spent-link-opens-after-restore.md) was open again

An independent tester (a model) found it, before any release had it. Two of five replicas were 30 days ahead during a restore. Every new link then got 401, also with the clocks set right and after another restore.

**Cause.** The fix for K26 stored the time of the restore, in a fact that only rises, and refused links with an earlier `iat`.

**Fix.** That fix is undone. Whichever clock dates the restore, a platform's may be behind it.

**Test.** `SignIns.AfterARestoreANewLinkOpensWhateverItsDate`.
