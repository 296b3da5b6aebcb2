# Sign out in a frame left the key to another tab's token

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After Sign out in a course page's frame, a cookie still had the key that decrypts an earlier tab's storage.

**Cause.** Every page set the cookie twice, once partitioned, and no page can write to another site's partition.

**Fix.** Only a page that is denied the site's own cookie sets a partitioned one. Any other deletes one that it finds.

**Test.** "a tab keeps its key in no cookie that a frame's Sign out would miss", in `web/test/browser/tabs.test.ts`.
