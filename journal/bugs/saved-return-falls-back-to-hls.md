# A paused return from HLS went back to HLS after a short outage

**State:** fixed
**Cost:** none

An independent tester (a model) found it. At a lecture's end, Play then did not start again. It was a regression of [saving at such a return](paused-return-from-hls-saves-nothing.md).

**Cause.** A return is given up if it is refused before the picture has moved. A paused one now makes requests, and never moves.

**Fix.** It is not given up in a pause, and that viewing repeats a refused request until it is admitted. With only the first half, it saved nothing until Play. Giving up unless it had been admitted left the tester's script showing the bug.

Since [HLS saves its own place](hls-saves-no-place.md), a paused return makes no request at all.

**Test.** In `web/test/browser/fallback.test.ts`, "a return in a pause waits until the place is saved, and needs no room for that".
