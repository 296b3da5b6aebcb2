# A plain link's token stays in the browser's history

**State:** open
**Cost:** Until the token expires, the next person at that browser can open it as the student, and save over their places

It is what remains of [a launch's token in the history](token-stays-in-history.md), which an independent tester (a model) found.

**Cause.** A `/#token=` link carries the token in its address. The browser records that before the page's script can remove it.

**No fix was tried.** A link would have to be good only once, which needs a record of used links that all edges share. An LTI launch leaves no such address, with [two exceptions](../../docs/security.md#what-is-not-protected).

**Test.** "a plain link leaves an address that signs the next person in", in `KnownBug` of `web/test/browser/tabs.test.ts`. It notes the address before the page's scripts run, and does not read the browser's own list.
