# A change of speed and a pause could shrink the picture on a good link

**State:** fixed

**Cost:** A link that is too slow is noticed one stall later after a seek.

Found by a test. "on 5 Mbit/s slides sharpen within 5 s, …" in `web/test/browser/reading.test.ts` failed now and then. Beside two
bursty busy loops on two cores it failed in 9 of 16 runs.

**Cause.** There were two. In the player, each run starts with a small cushion, which its first key frame may overdraw. Two runs
within 15 s thus made the two stalls that bring the smallest rendition.

The test's link was not what it said. Chromium's throttle took 180 to 360 ms for a key frame that needs 200, and about 380 ms
beside the busy loops. The ladder also takes a busy machine's delays for a lossy link's, and then waits for more cushion, as it
should when it cannot tell.

**Fix.** The two stalls must be of one run. The test keeps its assertions, and has a link of exactly 5 Mbit/s and 40 ms in the
page. A first one, which timed messages from their real arrival, still failed 2 of 14 runs. Now they enter the link at the edge's
stamp, and the page's clock waits for their delivery.

**Tests.** "a stall at the start of each of two runs does not shrink the picture" in `web/test/renditions.test.ts` fails without
the fix.
