# An edge that cannot save

An edge that was cut off from two healthy replicas took that for an outage of the store. It kept
admitting viewers, none of whom was ever acknowledged, and a stream server's crash then sent them back
by up to 46 minutes. The other edges could have saved them all.

From where it stands, an edge cannot tell its own cut from the store's outage, and the two need opposite
answers: in an outage every edge must play on. These options were compared on paper, and the last was built.

| Option | Verdict |
|---|---|
| An edge that cannot save refuses viewers | In a real outage nobody could play |
| A player that is told `no_quorum` tries another edge | In a real outage every player reconnects, and a victim spends another second of its three |
| The replica in reach passes writes on, or says that its peers serve | It does nothing for an edge that is cut off from all three |
| **Edges report which shards they reach, and the director drains one that does worse than another** | It reuses the drain, and needs nothing of players. With no director it does nothing |

The director waits until an edge has been behind for 2 s. Edges report once a second, each at its own
time, so when a shard goes or comes back for all of them they disagree for a while. It also leaves an edge
its viewers while the others have no room, because playing matters more than saving.

## Measured

Real processes on two cores, with three edges and 500 viewers who arrive over 25 s and keep no buffer. A
packet filter cut the busiest edge, which had 157 of them, from two replicas. One run each:

| The busiest stream server | The edge closed to newcomers | It was empty | Viewers sent back |
|---|---|---|---|
| Lives | After 4.0 s | After 5.9 s | 0, and no promise was broken |
| Is killed 4.0 s after the cut | After 4.0 s | After 5.7 s | 0 |
| Is killed 0.5 s after the cut | After 4.0 s | After 5.7 s | **41** |

The edge was ready again 0.9 to 2.0 s after the filter was removed.

## Closing the window

We first left the last row, since sending victims elsewhere on suspicion would slow every recovery in a real
outage. The independent check then showed 602 of 797 viewers sent back in that window, while the store had a
quorum. That is a broken promise.

The time is tight. A frozen server takes 0.8 s to notice and a save takes 1 s to fail, so the edge must know
the truth by then. It cannot find out afterwards.

| Option | Verdict |
|---|---|
| Try one other edge before going back | Not built. In a real outage that is 0.8 + 1 + 1 s and a handshake, which is past 3 s |
| Give up on the save after 0.4 s, and try one other edge | Not built. A slow store would make every victim reconnect, and a distant one would still be late |
| Every edge probes the store ten times a second, and beats carry the time of its last quorum | Built (`93d4f90`), and it worked. It costs five times the probes, always |
| **An edge that has missed one probe asks the director, which has four other edges probe** | The same answer, 0.9 s after the cut at most, and no more messages while all is well |

The edge sends its victims away only if another edge had a quorum in the last 850 ms and it had none itself.
In a real outage all such news is at least as old as the failed save, so nobody is sent away. In 64 simulated
runs, with the server killed or frozen 0 to 3.8 s after the cut, nobody went back.

With real processes, 5 of 523 victims still went back. Their players did it: a later save's `no_quorum`
reached them on the old connection while they were recovering, and they took it for an outage. The edge now
withholds that answer from a viewer whom it has sent away, which also suits players written for 0.2.0. The same
scenario then had 607 victims, who all went on within 1.4 s, and none went back.

The stranded edge was also slow to empty. A stream was not offered for 5 s after it began, nor for 6.5 s after
an offer that failed. On a stranded edge both are now 2 s.

The first design changed the random draws of every simulated test, and four then failed. Two sit within a
microsecond or one viewer of their limits, one expects an order of two devices that the rule does not promise,
and in one (`Crash.OfAStreamServerIsMendedInASecondWithNoReconnect`, cut inwards) two lone viewers had no frame
for 3.0 and 3.3 s. The second design does not disturb the draws, but that does not explain the last failure.

## Noticing sooner

The audit allows 7 s from the cut, and viewers were still told of no quorum after 7.8 s. Noticing took 3 to 4.6 s of that: up to 1.5 s
until a shard counted as lost, up to 1 s until the next report, and 2 s in which the director waited out stale reports.

| Option | Verdict |
|---|---|
| Let the edge drain itself on the witnesses' word, after 0.9 s | Not built. Only the director knows whether others have room, and witnesses know nothing of single shards |
| **Report a change at once** | Edges then disagree only by the phase of their probes, so 1 s of waiting does. A shard is lost after 1 s |

An edge now knows within 2.4 s (simulated). With `audit.py stranded just-stranded --scale 0.3 --seed 27 --web` on four cores, the two had 6 and
12 violations before, and none after. Moving 900 viewers still takes about 3 s.

## Other edges as relays

An edge that was cut off from the store together with its stream servers, as a rack or a zone is, saved nothing while there was no director.
Edges now relay for each other. They had no port for links between nodes, so that needed a way in. The options were compared on paper.

| Option | Verdict |
|---|---|
| Send the player to another edge for its saves | It cannot tell this cut from an outage either, so in an outage every player would make a second handshake |
| A third port on each edge | A new setting, and a firewall change at the upgrade |
| The viewers' port | It is public, and may lie behind a proxy that ends TLS |
| **The admin port: one HTTP request, and then the usual proof of the cluster secret** | Every node has one, and the map names it already |

An edge tries its stream servers and the other edges in turn. With 3, 4 and 20 stream servers all cut off, no save failed from 5 s after the cut (simulated).

## Reporting a quorum

An edge used to keep the time of each replica's last answer, and call the second newest a quorum. That gave two wrong answers.
Two replicas that served one after the other passed for a quorum. And a shard 600 ms away seemed out of reach, as no probe left while another was out.

Now a *roll call* goes to all replicas at once, twice a second, whether or not the last has been answered. It completes if a quorum answers within a write's deadline.

| Choice | Why |
|---|---|
| Only replicas that had answered in the second before count | By reasoning, a roll call alone is not enough: a network holds the question for a deaf replica, which answers it after another has died. A returning replica sets off a new roll call at once, so the news costs one round trip and not half a second |
| A shard stays in reach for a second plus the *shorter* of the last two waits | By the last wait alone, one held answer would keep a dead shard in reach for long enough to drain the other edges |
| Real saves are not counted | They may go through a relay, and an edge with no viewers has none |

Two tests of the store turned out to rest on their random draws, which the new probes changed.
One expected 48 saves to beat a second with a round trip of 400 ms and syncs of up to 350 ms, but a save can wait behind another sync. Started at 1,000 different moments, it lost a save 15 times in 0.4.0 and 13 times now. It now requires that none is given up early, which is what it was written for, and that at most one fails.
The other ended a command between two messages that could fall into the same millisecond. The command is now 2 ms away.
