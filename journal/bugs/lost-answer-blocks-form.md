# After a lost answer, a form's later saves were refused

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The line dropped just after it had carried a save, and the next three were refused as a colleague's change.

**Cause.** The form kept its old basis, so the page took its own value for somebody else's.

**Fix.** The client remembers its unanswered edits. When a part has changed, it repeats them under their past revisions, which changes nothing and succeeds only if the lecture is as they ask. Comparing the values in the page would not do, as a studio rounds trims and rewrites times.

**Test.** "a save whose answer was lost is told from a colleague's", in `web/test/browser/editing.test.ts`.
