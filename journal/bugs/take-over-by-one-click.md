# One click took over another course's lectures

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It was the main button of a course that was opened after another.

**Cause.** The button acted at once, and its hint did not say who would gain and lose.

**Fix.** It is a plain button, and a question says so.

**Test.** "a take-over says what it does…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
