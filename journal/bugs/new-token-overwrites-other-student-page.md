# A viewing went on under the next student's token

**State:** fixed

**Cost:** a new token with another `iss` or `sub` stops the lecture and loads it again, paused

Found by an independent tester (a model). The script is `new-token-overwrites-other-student`. After a change of `token` and a
reconnection, Ada's frame was saved as Bob's. This is the page's part: the edge also believed her epoch.

**Cause.** Each connection used whatever token the element had.

**Fix.** An `Api` serves the student whom its first token names by `iss` and `sub`, and keeps that student's last token for the
last save. The element loads the lecture anew for another student. A `refreshToken` that answers after the page has set a token is
ignored.

**Tests.** "a viewing never uses another student's token" and "a renewal that comes late…" in `web/test/consent.test.ts`, and "a
new token of another student loads their place…" in `web/test/browser/place.test.ts`, failed before the fix. The script and its
control exit 0.
