# 20 ms more round trip closed an edge, and made it drop viewers

**State:** fixed

**Cost:** A link that a rush really fills is found about a second later: see [the figures](longer-route-closes-edge.md#what-it-cost)

Found by an independent tester (a model). The edge let 11 to 13 of 20 viewers go and refused everyone, with no bandwidth or packet lost. Six more finds had the same cause.

**Cause.** `LinkWatch` took any of four signs for a full link: a longer smoothed round trip, a late acknowledgement, a share of late bytes, or loss summed over all links. It stopped learning the usual round trip while it believed in a queue, so the verdict kept itself true.

**Fix.** `LinkLag` times each message from sending to acknowledgement. A longer way raises that time once, and only a growing backlog raises it again. A node's link queues when most links have risen twice and none has been spared for 3 s. The verdict ends 3 s after the last rise. A stream server judges the way to each edge apart.

**Test.** `OthersTrouble/LongerRoute.*`, and `Trunks.*` for the rule. The first and three of the second failed before the fix. The script and its control exit 0. `Trunks.ABottleneckShowsOnTheLargestFlowAlone` asserted the bug, and is gone.

## What failed

- **Two rises alone never found a collapse.** In the audit's `letting-go` nobody was shed, and there were 19,788 resume violations. Two thirds of the links stood still, waiting to resend, and new ones began high.
  Asking that most of the delivering links struggle failed too, at about 45% of them. Now silent links count as behind if several others keep losing over 6%. One run at scale 0.6 then had 6 rate violations, of three viewers who seem never to have heard `detached`. Two at full scale were kept.
- **An edge ran away to 430 viewers on a link for 126.** Its acknowledgements waited in its own queue, BBR slowed the stream servers, and the backlog moved to them. Its own links showed one rise. Frames that are late within 3 s of a shared delay now count.
- **Judging the server and each way at once shed twice.** A way is not judged while the server's guard is closed.
- **Forgetting a rise after 3 s** missed a backlog that grew by 2%, and early viewers then had overfull windows. Rises add up for 10 s.
- **Moving everyone after a rush** let the backlog grow meanwhile. The newer half go at once.

## What it cost

`benchmarks/overload/run.py --tls --seed 4242`, one run each on six cores of a busy machine. Rate violations of the earliest quarter of the viewers, and of the rest:

| Row | 3915fcf | Now |
|---|---|---|
| `edge-link`, not stated | 0, 503 | 14, 533 |
| `stream-link`, not stated | 0, 311, and 159 let go | **252, 1,569, and 430 let go** |
| `edge-link-halved` | 156, 162 | 91, 210 |
| `lone-edge-link-halved` | 134, 274 | 140, 277 |
| `stream-link-halved` | 0, 1 | 28, 43 |

Earlier versions of the fix had 132 to 693 early violations in `edge-link`, so the 14 may be luck. BBR puts a server's whole backlog on one or two of its edges and spares the third, which is now taken for
those edges' own trouble. The audit's `shedding` was kept before and after. The healthy cluster comes first, and [K16](K16.md) stays open.
