# With storage denied, Back showed the last student's page

**State:** fixed
**Cost:** Where storage is denied, Back from another page signs the student out, as a reload always did. They open the lectures from their course again. This includes a course page's frame in a browser that blocks other sites' storage.

Known from reading, and reproduced in Chromium by the test. Ada and then Bob signed in in one tab. Back took Ada's page from the browser's cache, and its lectures opened with her token.

**Cause.** [An earlier fix](back-signs-out.md) kept a restored page signed in unless storage named another token. With no storage, nothing does.

**Fix.** A restored page stays only if storage names its own token. Otherwise it hides itself and reloads.

**What was considered.** A `BroadcastChannel` is denied with storage in Firefox. The length of the history says that other pages came, but not whose they were.

**Test.** "nor where all is denied, and the page cannot know who signed in last" in `web/test/browser/tabs.test.ts` failed before the fix.
