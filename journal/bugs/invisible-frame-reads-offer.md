# An offer counted as read in a frame with `visibility: hidden`

**State:** fixed
**Cost:** a page that freezes for 0.5 s starts the reading again

Found by an independent tester (a model). In Chromium the outer page hid the frame 0.4 s after the offer came. A later `play()` saved over the other place.

**Cause.** A reading was a deadline that had to be cancelled, and such a frame gets neither a refresh nor word that it is hidden.

**Fix.** Only a refresh completes a reading, and 0.5 s without one starts it again. A shorter break of this kind goes unnoticed.

**Test.** "nor has one whose frame is made invisible at once" in `web/test/browser/frames.test.ts` failed in Chromium before the fix.
