# A token with a final newline loaded, and never played

**State:** fixed

**Cost:** none

Found by an independent tester (a model). `fetch` trims a header, and `WebSocket` throws.

**Cause.** The token was used as the page gave it.

**Fix.** `Api` trims it.

**Tests.** "a token with a final newline is used without it" in `web/test/connections.test.ts` failed before the fix. The script
and its control exit 0.
