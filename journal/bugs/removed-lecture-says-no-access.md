# A launched student was told "no access" for a removed lecture

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The token named a course.

**Cause.** A missing lecture is in no course, so edges say `forbidden`. That also hides which ids exist, and stays.

**Fix.** Once a lecture has loaded, the player treats `forbidden` and 403 as it does `not_found`.

**Tests.** "a removed lecture is not said to be forbidden to a course's student" in `web/test/browser/interface.test.ts` failed
before the fix. The script and its control exit 0.
