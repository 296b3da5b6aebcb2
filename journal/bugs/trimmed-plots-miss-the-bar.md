# A trimmed lecture's plots did not line up with its bar

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A peak lay under another moment.

**Cause.** The plots spanned the whole recording.

**Fix.** They span what the trim leaves. The CSV still has all.

**Test.** "a trimmed lecture's plots…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
