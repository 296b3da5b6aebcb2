# A double click deleted two caption tracks

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The second click hit the next row.

**Cause.** Delete acted at once, and the rows moved up.

**Fix.** The page asks first, and ignores a second click that lands on another control.

**Test.** "captions are deleted or replaced…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
