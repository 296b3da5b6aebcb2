# Sign out left a working token in the tab's storage

**State:** fixed
**Cost:** a tab from before the upgrade is signed out at its next reload

An independent tester (a model) found it. The next person could read it in the browser's tools.

**Cause.** Sign out changed only the cookie.

**Fix.** It clears what its own page keeps. It cannot reach other entries of the history, or a tab that is at another site, so tokens are kept encrypted, and it destroys the key ([the design](../one-time-links.md)). On plain HTTP a browser has no cipher, and those other copies stay readable.

**Test.** "nothing that a tab or its history keeps…" in `web/test/browser/tabs.test.ts`. It fails on 0.5.0.
