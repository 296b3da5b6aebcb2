# A change of volume undid the speed that another tab had remembered

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The next lecture opened at 1×.

**Cause.** Each element wrote its whole copy of the preferences back.

**Fix.** It writes only what has changed.

**Test.** "a change of volume leaves the speed …" in `web/test/browser/interface.test.ts` failed before the fix. The script and its control exit 0.
