# A link from a page's second player moved the first

**State:** fixed

**Cost:** none

Found by an independent tester (a model). It was a lead, with no script.

**Cause.** `?t=` named no lecture, and went to the first that was opened.

**Fix.** On a page of several players the link also has `t_lecture`.

**Tests.** "a link that is copied from a page's second player leads to that one's moment" in `web/test/browser/place.test.ts`
failed before the fix.
