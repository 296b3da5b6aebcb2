# Finding a sick node, and leaving it

Convoy outlasted clean deaths, and [did nothing about a node that stalled again and again](bugs/sick-nodes-keep-their-load.md). The aim was to name one within 10 s, to blame no healthy one,
and to have under 5% of its audience hurt after 20 s. [The manual](../docs/sick-nodes.md) has the rules and the figures.

## What to go by

The last of these was built first. [TCP's figures](#a-network-that-holds-packets) now cover what it misses.

| Evidence | For | Against |
|---|---|---|
| Players' reports of late frames | It is what viewers get, and covers the network | They come every 3 s, and blame an edge for its stream server or for a campus |
| Gaps between beats at the director | No new message | Beats are 500 ms apart, so a stall of 400 ms shows one time in four. It times the way to the director, which no viewer uses |
| Each node's own lateness | It is charged where it arose, and exact to 20 ms on a loaded edge | It misses a network that holds packets |

Players' reports give the share of viewers who are held up, and decide nothing. So a healthy cluster runs as it did: no new timer, message or random draw.

An edge and a stream server time their own turns, as only they know whether their work made a turn long. That would be an overload, and draining the node would pass it on.
An empty node sleeps, and would seem cured. So one that is out looks at the clock every 25 ms, and stays out while it stalls. In the runs no sick node was given anybody again.

## The numbers

The third of three stalls that are 3 s apart, give or take 30%, ends within 8.4 s, and is reported within a second. Two failures 8 s apart must count too, and single faults 12 s apart, as the audit makes them, should not.
A half-life of 20 s, weights of 1 and 1.5, and a mark of 2.55 meet all three.

Nodes report up to a second apart. If "most are sick" counted only those over the mark, the first to report a shared stall would be taken out. So it counts those over 1, and a shared cause begins no spell.

At first only stalls made a peer suspect. In one run of three, after other programs had taken both edges' cores for 10 s, one edge stayed nearly empty for the rest of the run, as if it had been taken out.
Its log was not kept. A node that is short of processor time now counts as suspect too, as it is no place to move to.

## What was reused

- A sick node drains by the map's usual mark, and is a last resort like one that an operator has drained. It stays ready, so that a restart's check does not wait for its rest.
- Probation is a smaller capacity in the map, which hashing and placement already follow.
- Spells are in the members' record in etcd. No director is elected without etcd, so the next one can always read them.

One thing could not be. A drain offers only streams that have been steady for 5 s, and each stall unsettles them all. A sick edge's streams do not wait.

## A network that holds packets

This broke every night on separate machines, while the processes ran on time. TCP's figures were chosen over players' reports. An edge already reads them for 64 viewers every 25 ms, no stream server's delay is in them,
and they survive a stall so long that the players leave.

A silence of most connections is one stall in the same score. The bare probe's record of one such night, with 20 edges and 20 machines of players, was put through that rule on paper:

| Players' machines that must be held at once | 3 | 7 | **11** | 15 |
|---|---|---|---|---|
| Edges that reach the mark | 10 | 10 | **8** | 7 |

The other ten edges had at most three such stalls in the whole night. So "most" loses little, and one players' machine, which had a quarter of all stalls, counts for nothing.

A class can be most of one edge's viewers, so a silence is counted in lectures. A campus with many lectures is on every edge of its zone, so those are the witnesses.

On real processes, the packets between one of three edges and its 640 viewers were dropped for 450 to 700 ms about every 3 s. It was named after 8.3 s, and nobody lost the rate after 20 s. That made 1,497 rate violations in 40 s, against 4,470 before, when it was never named.

A sick edge used to count as dead in the reserve, so taking out one of three refused newcomers from half full. It is let back when the others are full, so it now counts as a part of the reserve.
