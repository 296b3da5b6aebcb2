# A paused return from HLS went back to HLS after a short outage

**State:** fixed
**Cost:** none

An independent tester (a model) found it. At a lecture's end, Play then did not start again. It was a regression of [saving at such a return](paused-return-from-hls-saves-nothing.md).

**Cause.** A return is given up if it is refused before the picture has moved. A paused one now makes requests, and never moves.

**Fix.** It is not given up in a pause, once an edge has admitted it. Never giving up in a pause was tried first, but a refused viewing then saved nothing until Play.

**Test.** In `web/test/browser/fallback.test.ts`, "but not in a pause, once an edge has admitted it". It fails without the fix.
