# The word about going back hid the offer of another place

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A student who had been sent back, and had then watched elsewhere, could not play: each
press paused again, with no offer.

**Cause.** Both share a line, and the word about going back always won.

**Fix.** On a paused player the offer wins, since nothing plays until it has been read.

**Tests.** "a student who was sent back is still offered another device's place" in `web/test/browser/place.test.ts` failed before
the fix. The script and its control exit 0.
