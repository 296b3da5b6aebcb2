# A file that was chosen offline became two lectures

**State:** fixed
**Cost:** none

An independent tester (a model) found it. No row showed, so the teacher chose it again.

**Cause.** A file had no row, and was not known again, until a studio had made its upload.

**Fix.** It has a row at once. A file that is on its way is not sent again.

**Test.** "a file that is chosen offline…" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
