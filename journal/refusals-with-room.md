# Refusals while the cluster has room

[The runs on separate machines](zones-on-separate-machines.md) refused a few students with most of the room free. The national night's logs were lost, so the paths below were found by reading and in
simulation. Each has a test that failed first. **Which of them caused which of those refusals is not known.**

## A decline became a refusal

A crowded edge declines a seek from another edge's viewer, who is meant to use the connection that they have. When a zone is cut off with the director, its victims put every other edge over its
last mark. A paused viewer of the lost zone then resumes, has nothing to fall back on, and is declined by all. In simulation 4 of 40 were refused.

| Option | |
|---|---|
| Leave victims out of the count | Not built. A crowded owner and a stalled present edge would still make a refusal |
| Only a band's owner declines | Not built. An edge that has just given a band away must still decline those who have the old route |
| A new `cause` | Not built. Older players take an unknown cause for a fault |
| **The player asks the decliner again, after its present edge** | None of 40 refused. An edge already declined only once on a connection, so the protocol is the same |

Pages with 0.4.0's player are still refused once there.

We had also blamed the stale mark for the useless offers of handovers. That was wrong. A new director expects every edge of the last map for 4 s, so edges offered their victims back to dead owners.
It now marks an edge as crowded until it has heard it. Failed offers in that simulation went from 351 to none.

## Stalls

The simulation had ten edges, 40 stream servers on machines of up to four, five replicas and six generators, in three zones. Each machine stalled for 100 to 800 ms about every 5 s.
Six seeds made 1,845 stalls and about 57,000 starts. Only the first row's path showed there. The others needed a test of their own.

| Path | Change |
|---|---|
| A woken edge refuses, and the player reads that after its 470 ms. It gave up, although another edge's answer was on its way | Once the promise is lost, the other edges get a handshake and a hedge more |
| One server refuses, and the time runs out before the next answers. That was `no_slot`, which ends a player's tries | `no_slot` needs that no server is left to ask |
| A first frame waits unread at a stalled edge. That was `slow_stream_server` | The deadline follows what the edge has read |
| The same for a saved position, and `no_quorum` | The same. An edge that is behind with its reading now refuses that much later |
| Servers that were only out of reach come back with their load, which also still counted as orphaned for 3 s | What a server carries again is taken off |

| Players' round trip | Refusals before | With the wait only if the refusal itself comes late | With the wait whenever the promise is lost |
|---|---|---|---|
| 20 ms | 50 | 10 | 9 |
| 60 ms | 55 | 19 | 7 |

Of the 16 that are left, seven are `no_quorum`, which stalls of the replicas alone also give. Nine are `no_stream_server`, and were not traced.

**Frames stopped for nobody while servers' and edges' stalls stayed under 600 ms.** From about 650 ms an edge detaches all its viewers, as its servers may have given it up, and from about 700 ms
edges give a server up. One such stall stopped thousands on the national night, so about a dozen would account for its 28,081. We left those limits, which the 3 s of recovery need.

An edge does not know which servers share a machine, and need not. By the time that it asks a second one, the first one's neighbours have missed a beat too, or owe a sign of life.
With only stream servers' machines stalling, no start of 114,000 was late or refused.

Edges went back to such a machine 40 ms after each stall. Putting it last in its zone for 10 s cut interruptions from 152 to 61, and rate violations from 13 to 3,
with one machine that stalled about every 2 s. **We left that out**, as the rush of `NobodyGoesBackHoweverDeepAnEdgesBacklog` then had 24 rewinds. Without it, seed 8 of that rush had 108, and the others from 1 to 9 none.
So it may only have exposed [that fault](going-on-unsaved.md#a-link-that-stays-full), and [was taken up again](bugs/stalling-server-is-used-again.md) once that was mended. We also do not know whether the fault is older than the changes above.

No real processes were stalled for any of this.

## Starts that went to another zone

When a route changed, an edge sent one viewer's to all their companions, whatever zone those were listed for. After a return, guests and locals who shared a stream could so get each other's.

With that fault put back, 426 of the 428 wrong routes after a return went to viewers who shared a stream.

These are all the runs of `benchmarks/zones/run.sh kill SCALE --ramp 40 --round-trip 0`. The second had a ramp of 30 s, and the last the row `restart` too.

| Mended | Viewers | Cores | Starts at home, 10 to 30 s after the return | Otherwise |
|---|---|---|---|---|
| No | 7,500 | 3 | 653 of 1,045 | We gave it too few cores: 52,341 violations and 20 refusals |
| No | 3,000 | 3 | 477 of 478 | Clean |
| No | 7,500 | 6 | 957 of 966 | Clean |
| Yes | 7,500 | 5 | 967 of 967 | Clean |
| No | 7,500 | 5 | 952 of 963 | Clean |
| Yes | 10,900 | 6 | 1,352 of 1,352 | **142 rate violations and a start of 589 ms.** The host took up to 18% of 10 s. No refusal, but the run ended with 3 of 23 nodes not yet restarted |

## The refused "continue"

A rolling restart of 20 nodes, with delays between the zones and 120 continues a second, refused none before any of these changes. So it is **not reproduced**. An answer that waited unread would explain it, and so would a pause of the one disk that all replicas shared.
