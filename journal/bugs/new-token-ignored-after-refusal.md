# A new token was not used after a refused load

**State:** fixed

**Cost:** none

Found by an independent tester (a model). "Your sign-in has expired" stayed after the page had set a good token.

**Cause.** The load had ended, and nothing began another.

**Fix.** A new `token`, or `play()`, repeats a load that was refused. So does a token that changed while the load was on its way.

**Tests.** "a load that was refused is made again with a new token" in `web/test/browser/interface.test.ts` failed before the fix.
The script and its control exit 0.
