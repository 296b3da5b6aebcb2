# The editor's preview lacked what was just saved

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Chapters and captions showed only when the lecture was opened again.

**Cause.** Only a trim made a new player.

**Fix.** The page waits until the edge's answer has changed, for up to 5 s, and loads the player again at the same frame.

**Test.** "the preview has…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
