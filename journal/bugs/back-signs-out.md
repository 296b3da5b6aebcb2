# Back signed a student out where the browser denies storage

**State:** fixed
**Cost:** Where storage is denied, Back can still restore the last student's page, as in 3915fcf. That page has no way to learn of a later sign-in.

Found by an independent tester (a model). [The check of a restored page](back-restores-last-student.md) brought it.

**Cause.** With no storage the look-up gave no token, so the page always reloaded and lost its only copy.

**Fix.** It reloads only if storage names another token.

**Test.** "nor does it sign out a student whose browser denies storage" in `web/test/browser/tabs.test.ts`.
