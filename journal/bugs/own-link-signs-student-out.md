# A student's own link ended her launch

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Her playing tab was signed out.

**Cause.** The browser told students apart by `iss` and `sub`, and a launch's token has no `iss`.

**Fix.** It goes by `sub` alone, as the cluster does.

**Test.** `web/test/latest-student.test.ts`. It fails without the fix.
