# Spanish captions replaced the English ones

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The language field still had its default.

**Cause.** Nothing told adding from replacing.

**Fix.** The page asks if the lecture has that language, however it is spelt. A colleague's track that the page has not shown is a conflict.

**Test.** "captions are deleted or replaced…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
