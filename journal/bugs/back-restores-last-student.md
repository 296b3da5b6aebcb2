# Back brought the last student's sign-in out of the browser's cache

**State:** fixed
**Cost:** none

A lead of an independent tester (a model), reproduced in Chromium. Ada and then Bob opened the catalogue in one tab. Back showed Ada's page, and its lectures played with her token and her places.

**Cause.** A tab keeps only the latest student's tokens, but a page in the back-forward cache holds its own, and runs no script anew. Playwright turns that cache off, so no test saw it.

**Fix.** A page that comes from that cache looks its token up again, and reloads if the answer differs. A course page that embeds the player must do the same for its own token.

**Test.** "Back does not bring the last student's sign-in out of the browser's cache" in `web/test/browser/tabs.test.ts` failed before the fix. It runs in Chromium alone.
