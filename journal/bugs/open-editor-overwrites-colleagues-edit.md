# An open editor overwrote a colleague's chapters and trim

**State:** fixed
**Cost:** Release now, Restore, Remove, and deleting or replacing captions, are refused after any change by somebody else that the page has not shown

An independent tester (a model) found it. Two teachers had one lecture open. The second to save deleted what the first had added.

**Cause.** The page read a fresh revision at each save, and sent values from when the form was filled.

**Fix.** Each form remembers the lecture that it was filled from, and a save is a conflict if that form's field has changed since. Other actions name the revision that was in sight, moved on by the page's own changes.

**Test.** "an editor that was left open…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
