# Typed chapters were dropped

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A teacher saved the title, and left the editor.

**Cause.** Each form saves only itself, and nothing knew of unsaved ones.

**Fix.** The page asks before the editor or the page is left with any.

**Test.** "what is typed outlasts…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
