# While the page's edge is silent, a lecture plays on after Sign out

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The edge that served the page was frozen. A student signed out at frame 130, and 40 s later her saved place was the lecture's end.

**Cause.** `endPage` only hid the page, and left the player to a navigation that waited for the silent edge.

**Fix.** It removes the page's players, which stops them and saves their places. The teacher's preview closes too.

**Test.** "Sign out stops the lecture, though the page's edge never sends the next page" in `web/test/browser/tabs.test.ts`.
