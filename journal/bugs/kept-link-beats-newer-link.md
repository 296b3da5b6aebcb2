# A kept link overrode a newer link to the same lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A link to 0:25 opened at the 0:10 of an earlier one.

**Cause.** The kept moment replaced the address's own at every load, and not only after a launch.

**Fix.** With no launch, an address that names the lecture ends the kept link.

**Test.** "a newer link to that lecture takes its place" in `web/test/browser/interface.test.ts` failed before the fix. The script and its control exit 0.
