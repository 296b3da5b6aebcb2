# A plain link's token stays in the browser's history

**State:** fixed
**Cost:** A link opens once, and needs a quorum of the store

It is what remains of [a launch's token in the history](token-stays-in-history.md), which an independent tester (a model) found.

**Cause.** A `/#token=` link carries the token in its address. The browser records that before the page's script can remove it.

**Fix.** The catalogue [exchanges the token once](../one-time-links.md), which spends it.

**Tests.** "a plain link in the history signs nobody in, and its token is spent" in `web/test/browser/tabs.test.ts` fails on 0.4.0. `SignIns` in `tests/end_to_end` has the faults.
