# The teacher's page removed the wrong lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. While a studio stalled, a teacher pressed Remove and opened another lecture. That one was removed.

**Cause.** Work waits behind the last request, and read the editor's lecture and form only when its turn came.

**Fix.** A press takes its lecture and values at once. Trouble names its lecture, and the browser asks before the page is left with work unfinished.

**Test.** "work that waits for its turn…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
