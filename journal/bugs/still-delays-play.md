# Play soon after a paused seek or a scrub waits behind the sharp picture

**State:** open

**Cost:** On a clean 3 Mbit/s link the first frame takes about 0.8 to 1 s

Found by an independent tester (a model), and also in 3915fcf. With Play 0.3 s after a scrub, the first frame came after 792 to 928 ms. With no scrub it took 343 to 360 ms.

**Cause.** The edge writes a paused picture's whole lead-in at once, in the sharpest rendition. Play closes that connection, but a browser's close takes back nothing that has been written, so the start shares the link with it.
A paused seek of a viewing has the same trouble on the viewing's own connection.

**What failed.** [Asking again in a smaller rendition](seek-then-play-starts-late.md) helps only before the edge has written the lead-in. On the model link, with Play 4 to 36 ms after the seek, it took 974 to 1,006 ms, and 922 to 954 ms without.

**Not built.** A wait before the fetch only moves the bad moment. A smaller picture gives up the sharp pause on any link.
A cure needs an edge that sends a lead-in no faster than the link takes it, and drops the rest when the connection closes.

**Tests.** In `KnownBug` of `web/test/renditions.test.ts`: "the first play waits behind the cancelled picture of a scrub" and "a play waits behind a paused seek's picture that is on its way".
