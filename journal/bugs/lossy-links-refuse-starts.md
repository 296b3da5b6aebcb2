# Lossy links to distant stream servers refuse starts of real video

**State:** open

**Cost:** time. Those students are told, and their players ask again

[The runs with distant servers](../near-sources.md#restarting-bbr) had about 1% of starts refused at 80 ms and 1% loss.
We repeated that at ten starts a second, with `convoy net clean --nodes rtt=80,loss=1 -- convoy bench` on two cores. Each row is one run, and none broke a promise.

| | Starts | `slow_stream_server` | `no_slot` | First frame: median, p99, ms | The host's share of the worst 10 s |
|---|---|---|---|---|---|
| Frames of 5,000 bytes, with no lead-in | 1,000 | 0 | 0 | 115, 250 | 17% |
| Video of 1.5 Mbit/s, with a key frame every 2 s | 800 | 4 | 0 | 212, 385 | 6% |
| The same | 800 | 4 | 36 | 209, 406 | 5% |
| The same | 800 | 57 | 14 | 216, 459 | 38% |
| That video with no loss | 800 | 0 | 0 | 140, 241 | 42% |

**Causes.** It takes both the loss and the lead-in.

- `slow_stream_server`: a lead-in is up to 250 packets, so most meet a loss. Each repair takes another 80 ms and holds up every stream on that link, and an edge has 300 ms to answer.
- `no_slot`: the edges counted all 36 as short of `link`, though no link was limited. So servers took the lossy path for a full one, and kept newcomers out for about 4 s. We did not find which of their signs misled them.

**Fix.** None tried. An edge already races a second server, and a longer wait would turn refusals into late starts. Asking two servers from the outset, or repair packets, might help, at a cost in bytes on every start.
A server that minded loss less would be later to notice a link that is really full. So this is no proof. Keep stream servers near their edges.

**Test.** `KnownBug.AStartIsRefusedWhileDistantServersRepeatTheirPackets` is expected to fail. It is a stand-in that holds the servers' messages, as the simulated network loses nothing.
No promise breaks in it, the student plays soon after, and no place is lost. No test shows the `no_slot`.
