# After Back, Manage lectures opened another course

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A teacher had launched two courses in one tab, and uploaded to the wrong one.

**Cause.** The new page took the tab's newest token.

**Fix.** The link first makes its own page's token the newest.

**Test.** "after Back, Manage lectures…" in `web/test/browser/tabs.test.ts`. It fails without the fix.
