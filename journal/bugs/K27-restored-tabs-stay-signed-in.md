# A browser that restores its tabs stays signed in

**State:** a limit
**Cost:** none

Known from the manual. A student closes the browser without Sign out. If it is set to restore its last session, the next person finds her tab signed in, until her token expires.

**Why no page mends it.** Such a browser brings back session cookies, `sessionStorage` and each entry's state, which is all that a page sees after Back as well. [It was tried](../one-time-links.md#who-is-at-the-browser).
A cookie that lapses unless an open page renews it would tell time away, but not who came back: it would sign out every student whose laptop slept, and miss one who restores the session within minutes. The course platform's own session is restored in the same way.

A frame that is denied cookies shares no storage and no channel with frames under other sites, by the browser's design, so it cannot hear of their sign-ins.

**Test.** `tests/open_bugs/pages/K27-restored-tab-stays-signed-in`.
