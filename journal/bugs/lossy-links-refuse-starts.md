# Lossy links to distant stream servers refuse starts of real video

**State:** open

**Cost:** time. Those students are told, and their players ask again

[The runs with distant servers](../near-sources.md#restarting-bbr) had about 1% of starts refused at 80 ms and 1% loss. It is worse with heavier lead-ins.
One run each, ten starts a second, with `convoy net clean --nodes rtt=80,loss=1 -- convoy bench` on two cores:

| | Starts | Refusals | First frame: median, p99, ms |
|---|---|---|---|
| Frames of 5,000 bytes, with no lead-in | 1,000 | 0 | 115, 250 |
| Video of 1.5 Mbit/s, with a key frame every 2 s | 800 | 71, of which 57 `slow_stream_server` and 14 `no_slot` | 216, 459 |
| The same video with no loss | 800 | 0 | 140, 241 |

No run broke a promise.

**Cause.** It takes both the loss and the lead-in. A lead-in is up to 250 packets, so most meet a loss. Each repair takes another 80 ms and holds up every stream on that link, and an edge has 300 ms to answer.
We did not trace the `no_slot`, which came with slots to spare. A server that takes the loss for a full link would give that answer.

**Fix.** None tried. An edge already races a second server, and a longer wait would turn refusals into late starts. Asking two servers from the outset, or repair packets, might help, at a cost in bytes on every start.
So this is no proof. Keep stream servers near their edges.

**Test.** `KnownBug.AStartIsRefusedWhileDistantServersRepeatTheirPackets` is expected to fail. It is a stand-in that holds the servers' messages, as the simulated network loses nothing.
No promise breaks in it, the student plays soon after, and no place is lost.
