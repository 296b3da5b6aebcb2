# A copied link was lost in a tab with an old sign-in

**State:** fixed

**Cost:** one more request when the catalogue opens at a lecture

Found by an independent tester (a model). The tab's token had expired, or was for another course.

**Cause.** The catalogue kept a link only when the tab had no token at all.

**Fix.** It also keeps it when that lecture is refused to the tab's token.

**Tests.** The two tests of a link that is kept, in `web/test/browser/interface.test.ts`, failed before the fix. The script and
its control exit 0.
