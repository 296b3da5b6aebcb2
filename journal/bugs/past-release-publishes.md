# A mistyped year published a hidden lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The page said "Saved.", and still showed it as scheduled.

**Cause.** A time in the past opens a lecture, and the form was not filled again.

**Fix.** The page asks, and then shows the lecture as open.

**Test.** "a release in the past…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
