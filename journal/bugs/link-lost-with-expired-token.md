# A copied link was lost in a tab whose token had expired

**State:** fixed

**Cost:** none

Found by an independent tester (a model). It was a lead from reading, and Chromium confirmed it.

**Cause.** The catalogue kept a link only when the tab had no token at all.

**Fix.** It also keeps it when the first list is refused with 401.

**Tests.** "a link that meets a sign-in that has run out is kept for the next" in `web/test/browser/interface.test.ts` failed
before the fix.
