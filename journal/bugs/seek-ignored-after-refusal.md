# After a final refusal, seeks were ignored

**State:** fixed
**Cost:** none

Found by an independent tester (a model). A lecture was closed for a moment under a paused page. A later seek to 0:40 snapped back, and Play began at 0:01.
Writing the test showed worse: "Continue from" another place gave consent but did not go there, so the old place was saved over it.

**Cause.** The session kept the viewing that the refusal had ended. It took no seek, but its position still counted.

**Fix.** After a seek, an ended viewing's position no longer counts.

**Tests.** Both of "after a final refusal has ended a paused viewing" in `web/test/consent.test.ts` failed before the fix. The script and its control exit 0.
