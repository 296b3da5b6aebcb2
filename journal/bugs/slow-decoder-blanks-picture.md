# A slow decoder's picture was hidden as out of date

**State:** fixed
**Cost:** none

An independent tester (a model) suspected it from the code, and a test showed it in Chromium with a decoder that takes 150 ms a frame.

**Cause.** A picture over ten frames behind the playhead counted as another place's. [A slow decoder](busy-laptop-plays-on-in-pause.md) falls just that far behind before the playhead waits.

**Fix.** The picture is compared with the first frame that the student is still to see.

**Test.** "a slow decoder's picture stays on the screen" in `web/test/browser/interface.test.ts` failed before the fix.
