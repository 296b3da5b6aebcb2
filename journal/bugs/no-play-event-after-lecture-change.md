# The next lecture had no `play` event

**State:** fixed

**Cost:** none

Found by an independent tester (a model). After a change of `lecture` while playing, only `ready` came.

**Cause.** The element still remembered that it had announced `play`.

**Fix.** Unloading forgets that.

**Tests.** "the next lecture has a `play` event of its own" in `web/test/browser/interface.test.ts` failed before the fix. The
script and its control exit 0.
