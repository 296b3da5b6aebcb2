# A release that was put off showed as "isn't available" for good

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A lecture was loaded, its release was moved into the future, and Play was pressed.

**Cause.** On a WebSocket an edge says `not_found` for both, and the player asked no further.

**Fix.** After `not_found` the element asks for the description, for up to 10 s as edges hear of a change at different times. If
that names a release, it waits for it as a new page does.

**Tests.** "a release that is put off under an open page is waited for" in `web/test/browser/lectures.test.ts` failed before the
fix.
