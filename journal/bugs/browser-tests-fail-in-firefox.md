# Browser tests failed with `TEST_BROWSER=firefox`

**State:** no fault of the product was found
**Cost:** none

Found by running the tests that way, which CI does not do.

| Tests | Cause | How that is known |
|---|---|---|
| Six of sound, or of the ticks that the sound gives a hidden page | With no sound device, Firefox never starts an audio context | They pass with PulseAudio's null sink |
| A tap on the hidden seek bar | Playwright's tap does nothing in Firefox | A plain button got no event from it. Touch in Firefox stays untested |
| Blocked autoplay | A page that Playwright drives counts as clicked | With no driver, Firefox stayed paused, said that it wants a click, and saved nothing |
| A launch in a course page's frame | Playwright's mouse does not reach another site's frame | A plain button there got no event. With a script's click, the lecture played, outlived its edge and resumed in seven runs of eight. In the other, Playwright's call to click never returned, for a reason not traced |

**Fix.** The last three are skipped in Firefox, and say why. The docs say what CI tests in which browser.
