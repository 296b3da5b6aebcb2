# In a frame, "Play from" never played while "Continue" was below the window

**State:** fixed
**Cost:** none

Found by an independent tester (a model). Six presses neither played nor scrolled. [The fix for covers](double-click-through-cover.md) brought it.

**Cause.** The first press started a reading of the other button, which was out of sight.

**Fix.** The reading is of the button that was pressed, which names both places. If that is partly out of the window, the page scrolls to it.

**Test.** "the student can stay while the other choice is below the window" in `web/test/browser/frames.test.ts`.
