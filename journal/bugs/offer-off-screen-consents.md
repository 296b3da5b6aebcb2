# An offer that was scrolled out of the window counted as read

**State:** fixed

**Cost:** none

Found by an independent tester (a model). With the lower half of the player in the window, Play saved 1:00 over 30:00, and the
student had seen no offer.

**Cause.** The player counted as in sight from a quarter of its area, and the offer is at its top.

**Fix.** The offer's own line or button must be in the window, with nothing over its middle, as a course page's fixed bar may be.
Play scrolls a hidden offer into view.

**Tests.** The two tests "an offer that is … has not been read" in `web/test/browser/place.test.ts` failed before the fix. The
script and its control exit 0.
