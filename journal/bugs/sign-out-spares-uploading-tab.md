# A tab that was uploading survived Sign out

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The teacher cancelled its reload, and a file that was dropped on it later was uploaded.

**Cause.** A reload was all that ended a page.

**Fix.** The page is told first. It cancels its uploads, makes no more requests, and does not ask before it goes.

**Test.** "Sign out ends a tab that is uploading" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
