# In a frame, an offer that was scrolled away at once counted as read

**State:** fixed
**Cost:** none

Found by trying to break [the fix for a covered offer](offer-under-platforms-bar.md). The offer was in sight for 0.3 s, and a later `play()` saved over its place. An independent tester (a model) found it too,
with a frame in a panel that was closed.

**Cause.** The player noticed a break in the reading only when it was drawn. Chromium stops drawing another site's frame that has left the window.

**Fix.** It notices at every tick.

**Test.** "an offer that is scrolled away at once has not been read" in `web/test/browser/frames.test.ts` failed in Chromium before the fix. The script and its control exit 0.
