# K16: a link whose rate nobody stated fills, and playing viewers lose the rate

**State:** open

**Cost:** In a steep rush, one edge's narrow way refuses newcomers for a few seconds

Found by the overload benchmark. It shows in a rush, and again when the ceiling is tested. [The fix for false alarms](longer-route-closes-edge.md#what-it-cost) made it worse, and **it is still worse than in 3915fcf**.

**Cause.** A link shows its rate only by filling, and the backlog must have grown twice before a node believes it. TCP shares a server's link out equally, so only the largest flow falls behind, and is taken for one edge's trouble. Traces showed four more leaks, which are mended:

| Leak | Now |
|---|---|
| Newcomers kept coming until the proof, and on a server from its other edges | In a steep rush, one way's queue closes a server's guard. Closing it at a first rise [was undone](delay-in-rush-closes-edge.md) |
| Those whom a server shed came back within a second as owed demand, past every guard | If they had just come they are newcomers again, and a way's ceiling binds owed demand too |
| A shed stream stayed while other servers' refusals came behind their backlogs | Servers say when their guard is closed, and are then not asked |
| A way that the others squeezed carried less than before, and got a hiccup's 2.25 s | In a steep rush it gets 265 ms of backlog |

**What that gained is within the spread of real runs.** Rate violations of the earliest quarter, with `--tls --mbit-s 100 --seed 5` on four cores of a busy machine:

| | `stream-link` | `edge-link` |
|---|---|---|
| 3915fcf | 0 | 1 |
| fe8a7c3 | 43 | 9 |
| Versions on the way | 2, 2, 8, 9, 28, 40, 49, 78, 89 | 5, 12 |
| With the guard closed at a first rise | 0, 24, 42, 48 | 8 |
| Now | 15, 32, and 38 with seed 6 | Not run |

**What failed.** Closing a server's guard at any way's first rise gave 4, 31, 32 and 41, and failed `Unstated.StopsAdmissions…`.
The ways' ceilings together leave the link full, so it overflows again and again. 3915fcf gave the whole server a ceiling when one flow fell behind, which is what let one edge close the cluster.
In one trace two servers shed, their streams moved to the third, and it went from 66 to 85 streams on a link for 63. It dropped no packet, but one edge's flow got half of its share.
So I let a server's shed streams go at once if most had just come, as an edge does. That gave 5 and 14, which is within the spread, and it lets viewers go although another server has room. It was not kept.
The simulator's link is one queue, in which no flow starves, so it does not show this side.
Not built: taking the spared links' round trips, 15 ms above their least, for proof that the link is shared; and withholding frames from a way's newest streams once its backlog nears the lead.

**One peer on another link** hides the bottleneck of all the rest. What an edge's sockets show is then the same as when one campus is in trouble and one viewer is at home, so any rule that finds the one sheds for the other. Stating the rate avoids it.

**Test.** `KnownBug.ARushOnAnUnstatedLinkCostsEarlierViewersTheRate` is expected to fail, on an edge's link, as the simulated server passes. So are `AnUnstatedLinkIsFoundOnlyByLettingViewersGo`, `ARushLetsViewersGoAlthoughAnotherEdgeHasRoom` and `OnePeerOnAnotherLinkHidesTheBottleneckOfAllTheRest`.
`RoomWithALongerRoute.*`, `Shortage.AWayThatARushOverfills…`, `Admitting.ThoseWhomAServerSheds…` and `Room.ShedsSoonerOnAWay…` cover what was mended.

**Later.** [A rate is now stated](../stated-links.md), and those rules and tests are gone. What is left is a link that is slower than stated: `KnownBug.ALinkThatIsSlowerThanStatedCostsEarlierViewersTheRate`.
