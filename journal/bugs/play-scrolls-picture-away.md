# Play scrolled to an offer that was already read

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. It pushed 260 px of the player out of the window.

**Cause.** [The fix for an offer off the screen](offer-off-screen-consents.md) scrolled whenever there was an offer, and looked at a line that was not shown yet.

**Fix.** The page scrolls only once the player has paused to ask, and only if the question is not in sight. So it now also scrolls to an offer that the press itself brought up.

**Test.** "Play leaves the page where it is once the offer has been read" in `web/test/browser/place.test.ts` failed before the fix. The script and its control exit 0.
