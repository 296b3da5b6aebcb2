# One lost request left a lecture silent

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The network dropped while the sound's script was on its way.

**Cause.** It was asked for once.

**Fix.** It is asked for until it comes, at a new address each time, as a browser remembers a module that has failed.

**Tests.** "the sound's script is asked for again" in `web/test/browser/interface.test.ts` failed before the fix. The script and
its control exit 0.
