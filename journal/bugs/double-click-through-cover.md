# A double click on a course page's cover answered the offer beneath it

**State:** open in Firefox and for a separate click; fixed for a double click in Chromium
**Cost:** none

Found by an independent tester (a model). The first click removed the cover, and the second landed on "Play from 0:10", which saved over 3:00.

**Cause.** The frame never saw the first click, and a press proves only that the button is uncovered now.

**Fix.** A press whose click count exceeds the presses that the frame saw is part of an act that began at an unknown time, so it answers nothing.

**Left (by reading).** A separate click within 0.8 s of the cover's going still counts. Chromium's `isVisible` was not used: it is also false under a harmless filter or opacity,
where the student could then never choose. Firefox has no such signal. This has no test.

**Test.** "a double click on the page's cover does not answer the offer beneath it" in `web/test/browser/frames.test.ts` failed before the fix. It runs only in Chromium.

**The fix failed in Firefox.** There that test and the tester's script still lose the place. Why is not known. There is no `KnownBug` test.
