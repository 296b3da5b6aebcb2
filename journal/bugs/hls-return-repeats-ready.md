# Leaving HLS raised `ready` again

**State:** fixed
**Cost:** none

Found by an independent tester (a model). A page that plays on `ready` started a lecture that the student had paused.

**Cause.** The return loads the lecture anew, as for a new `lecture` attribute.

**Fix.** That load raises no event.

**Test.** "… and raises no second `ready`" in `web/test/browser/fallback.test.ts`.
