# The next site in a tab could read a teacher's token

**State:** fixed
**Cost:** none

An independent tester (a model) found it. He had pressed a link during an upload, and stayed.

**Cause.** The link left the token in `window.name`.

**Fix.** [The site's own links no longer put it there](teacher-signed-in-again-after-sign-out.md).

**Test.** "a teacher who began to leave…" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
