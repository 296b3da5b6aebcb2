# A hidden lecture told its own students that they had no access

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A teacher had put a link to it into a course page.

**Cause.** The player knew the edge's words for a scheduled lecture, but not for one with no time.

**Fix.** It says that the lecture has not been released.

**Test.** "a link to a hidden lecture…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
