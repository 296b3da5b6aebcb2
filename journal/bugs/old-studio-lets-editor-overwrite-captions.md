# With a studio of 0.5.0, the new editor could replace a colleague's captions

**State:** fixed

**Cost:** until the studios are upgraded, any edit by a colleague makes a change of captions a conflict, as in 0.5.0

**Found by** an independent tester (a model), by reading. It was shown with a stand-in for the old studio's answer, and not on the real programs.

**Cause.** The page takes a track for untouched if [its version](unchanged-captions-conflict.md) is the same. An old studio gives none, so every track passed, and the page named the newest revision.

**Fix.** Without versions, it names the revision that the teacher saw.

**Test.** "where a studio gives no versions of captions, a change names the revision that was seen" in `web/test/studio.test.ts`.
