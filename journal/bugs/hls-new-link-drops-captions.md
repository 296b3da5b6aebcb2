# A new HLS link turned the captions off and reset the speed

**State:** fixed
**Cost:** none

Found by an independent tester (a model). A teacher's edit ended the link, and the student lost what they had chosen in the browser's controls.

**Cause.** Loading a video resets both.

**Fix.** The player carries them over.

**Test.** "a new link keeps the captions that were chosen in the browser's controls" in `web/test/browser/fallback.test.ts`.
