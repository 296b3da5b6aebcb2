# Leaving HLS in full screen left a lecture that took no click or key

**State:** fixed
**Cost:** none

Found by an independent tester (a model). The usual player showed and played, but could not be paused.

**Cause.** The hidden video was still the browser's full-screen element, which makes all else inert.

**Fix.** The return leaves full screen. Entering it again needs a click.

**Test.** "the return leaves the browser's full screen, …" in `web/test/browser/fallback.test.ts`.
