# A pause from a `frame` listener on a busy page left a black picture

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. A frame was also painted after the pause. The black picture was new since [the fix for a busy laptop](busy-laptop-plays-on-in-pause.md).

**Cause.** The `Painter` told the `Place` what it had painted only after its loop. So a pause from within the loop went back to the refresh before, and the loop went on. A pause also let
up to three frames that were due be painted.

**Fix.** The `Place` hears of each frame before the page does, and the loop looks again after each. The allowance of three frames is gone: a pause always stops at the picture.

**Test.** "a listener pauses at its very frame, …" in `web/test/viewing.test.ts` fails without the fix. The script and its control exit 0.
