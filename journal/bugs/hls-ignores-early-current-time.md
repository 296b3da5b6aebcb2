# HLS ignored a `currentTime` that was set before `ready`

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A script set 0:40 in a browser with no decoders, and it began at 0:00.

**Cause.** Only the usual player took up what the page had set during the load.

**Fix.** `load` takes it up before it chooses between the two.

**Test.** `web/test/browser/fallback.test.ts`, "it starts at a `currentTime` that was set while the lecture loaded".
