# Back from HLS in a pause, the player shows a place that it has not saved

**State:** open
**Cost:** none

An independent tester (a model) found it. The usual player came back at 1:21, and a reload opened at 0:00. HLS saves no place, so none that was acknowledged is lost. Play saves it.

**Cause.** Only a viewing saves, and none begins until Play.

**No fix was tried.** A play and a pause at once would save it, but as of now: a tab that was paused yesterday would then go before today's place on another device.
A viewing would have to begin paused, with the age of the pause on HLS.

**Test.** In `web/test/browser/fallback.test.ts`, "KnownBug: a place that was reached on HLS".
