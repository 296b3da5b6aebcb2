# HLS stood in silence for 20 to 37 s after its edge failed

**State:** fixed
**Cost:** two small requests for every 2 s of a stall

An independent tester (a model) found it. It showed with an empty buffer, when the edge was killed or frozen.

**Cause.** hls.js retries one address for that long before it reports a failure.

**Fix.** After a second's stall the player asks any edge for the description, and the link's own edge for the playlist. If only the first answers, it takes a new link. A slow network delays both, and so restarts nothing. After 8 s it says that it is still trying. In one run in Chromium on a busy machine, it went on 1.9 s after a kill and 4.0 s after a freeze.

**Test.** In `web/test/sitting.test.ts`, "it goes on from another edge within 3 s", and "it says so if no edge is in reach".
