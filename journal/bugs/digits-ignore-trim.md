# The digit keys ignored a trim

**State:** fixed

**Cost:** none

Found by an independent tester (a model). With the first half trimmed, 0 to 5 all led to the start.

**Cause.** `seekToShare` took its share of all frames from 0.

**Fix.** It takes the share of the frames that the bar shows.

**Test.** `web/test/browser/screens.test.ts`, "after a trim, Play it goes on from a link's moment or a seek, and digits follow the bar".
