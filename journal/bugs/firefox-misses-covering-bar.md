# In Firefox, an offer under the page's own bar counted as read

**State:** fixed
**Cost:** none

Found by running the browser tests with `TEST_BROWSER=firefox`. With no frame, "an offer that is under the page's own bar has not been read" saved 0:41 over 2:21.

**Cause.** The player asked its shadow root what lies on top. Firefox's answer leaves out the elements of the page around it.

**Fix.** It asks each root up to the document.

**Test.** "nor over one that the player's own page covers" in `web/test/browser/frames.test.ts` failed in Firefox before the fix.
