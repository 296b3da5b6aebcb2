# Six uploads blocked the teacher's page

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The page said that the service was down, and made no edit.

**Cause.** Every file was sent at once, which took all of the browser's connections to that host.

**Fix.** Files that are chosen together go one by one, and a page sends at most two at a time.

**Test.** "many slow uploads…" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
