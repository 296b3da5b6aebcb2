# Back signed a student out where the browser denies storage

**State:** fixed where [a cookie](../one-time-links.md) can be kept
**Cost:** Where storage and cookies are denied, Back signs the student out.

Found by an independent tester (a model). [The check of a restored page](back-restores-last-student.md) brought it.

**Cause.** With no storage the look-up gave no token, so the page always reloaded and lost its only copy.

**What failed.** The page reloaded only if storage named another token. That [showed one student's page to the next](back-without-storage-shows-last-student.md), which is worse.
A page with no storage cannot tell the two cases apart.

**Test.** "Back leaves a student signed in who is still the latest" in `web/test/browser/tabs.test.ts` has what remains.
