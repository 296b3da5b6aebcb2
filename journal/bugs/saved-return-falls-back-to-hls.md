# A paused return from HLS went back to HLS after a short outage

**State:** fixed
**Cost:** none

An independent tester (a model) found it. At a lecture's end, Play then did not start again. It was a regression of [saving at such a return](paused-return-from-hls-saves-nothing.md).

**Cause.** A return is given up if it is refused before the picture has moved. A paused one now makes requests, and never moves.

**Fix.** It is not given up in a pause, and that viewing repeats a refused request until it is admitted. With only the first half, it saved nothing until Play. Giving up unless it had been admitted left the tester's script showing the bug.

**Test.** In `web/test/browser/fallback.test.ts`, "but not in a pause, where it asks until it can save the place". It fails without the fix.
