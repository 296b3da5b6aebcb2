# Keeping a route under 2 KB

Every viewer of a busy lecture was sent its whole route, and again whenever it changed. In
`placement_bench` that is 8 KB on release night, 24 KB for 300,000 viewers on 100 edges, and 58 KB for a
million on 450. The hashed tail leaves each edge room for only a little of the busy lecture, so the route
names nearly every edge. The names of 450 edges alone are 9 KB, so no encoding gets a whole route under
2 KB. Some seeks must go to an edge that does not own their frame. The question was what to do with those.

| Option | Verdict |
|---|---|
| A table of edges, and numbers in the bands | Not built. It helps only until the names fill 2 KB, at about 80 edges, and every player would need to change |
| Clear whole edges for the busy lecture | Not built. 200,000 viewers still fill 83 edges, and the tail's viewers would have to move |
| Ask the present edge for the owner before a far seek | Not built. It puts a round trip and the map on the start promise's path |
| Sample the far bands, ever more thinly | Not built. A miss dials a wrong edge and is then handed over: two handshakes |
| **Name the viewer's own edge for all that does not fit** | A miss is served on the open connection and then handed over: one handshake, as with the whole route, and not before the first frame |

I first meant to centre the route on each viewer. Centring it on the edge's own slices is nearly the same,
since that is where its viewers are, and it keeps one text for all of them. Companions then cannot disagree
about their successors, and the edge needs no state for each viewer. Only the edge's own slices need
successors, so the other bands cost about half as much. The wire format did not change, and no player had to.

## What it costs

A missed seek has a stream to itself for about 5 s, until the handover, and cannot merge meanwhile. To
measure that, I ran the production edges, director and players in virtual time (the harness of
`tests/simulation`), with release night's 20,000 viewers of the new lecture on 40 edges of capacity 800. One
run each, with the shortening on and off. The whole route reached 8.6 KB. Neither run broke a promise or
refused anyone.

| Seconds into the rush | 200–300 | 300–400 | 400–500 | 500–600 | 600–700 | Handovers in all |
|---|---|---|---|---|---|---|
| Streams, whole route | 400 | 497 | 598 | 682 | 651 | 1,432 |
| Streams, short route | 400 | 499 | 601 | 668 | 648 | 1,761 |

So at this size the cost is lost in the noise. It will not stay so. With the catalogue on the same edges,
the model's share of forward skips that miss is up to 25% on release night, 47% for 300,000 viewers on 100
edges, and 67% for a million. For the 300,000, with 100,000 on the lecture, that is about 85 misses a second
and so some 400 more streams. That is arithmetic, not a measurement. Fewer and larger edges are the remedy:
on 34 edges the share was 15%. The next step in the code would be to hand a misplaced seek over at once.
Today it waits the 3 s that keep a crash's victims from being sent straight back.

## Changes to the map

Each change to a busy lecture used to resend its whole placement to every edge: 3.1 KB a second in a rush
at a million viewers. Sending only the bands that changed made it 46 bytes (commit `b6ae3ca`). We kept the
whole map on every edge. It is sent once, an edge needs the owner of any band to hand a stream over, and
following a change takes it about 1 ms at that size.

The director was not measured with 500 real nodes under players: on four cores the nodes starved each other
and lost their links, even with no viewers. Release 0.2.0, idle on 12 cores and with no TLS, used 11.5% of a core
for 1,000 nodes. It saw a killed edge within 0.67 s and a frozen one within 1.95 s.

## A wrong alarm

The first test of far seeks found 863 of 900 viewers on the wrong edge, for ever. The fault was the test's:
it asked each edge with the world's clock, and every simulated host has a clock of its own.

## A list of owners

At a million viewers the busy lecture has over 600 bands, and 60% of forward skips missed. The table above rejects a table of edges because of the names' bytes.
But a cluster's addresses differ in only a few letters. With their common ends written once, a band takes about 8 bytes where it took 50.

| | Bands alone | With a list of owners |
|---|---|---|
| Forward skips that miss, at a million viewers (modelled) | 60% | 28% |
| The night's new lecture alone on 300 edges of capacity 90, from 700 to 1,000 s: streams (simulated) | 2,461 | 2,069 |
| Its handovers | 7,489 | 5,882 |

A tenth of the backward skips still miss. A player that does not read the list is served by its own edge and then handed over, so the list is used only where it names twice as many bands.
We did not raise the 2 KB, which the protocol states, nor hand a missed seek over sooner, which would save 3 s of about 10.

At that size an edge's route takes 1 ms to make, and `/v1/map` has 465 KB and takes 32 ms. Each catalogue page asked for the map, to learn a few addresses. It now asks for just those,
and the whole is written once for each change.

## A night's handovers

Two whole nights had 892 and 2,178 handovers, and three later ones 2,651 to 3,171. On 31 edges of that capacity, with one lost, the simulator gives 2,293 and 2,398 for the first two seeds,
and 1,066 for the second with no loss. So the seed is not the cause, over half come from the lost edge, and 892 is the odd figure. The rules for moves did not change between the two nights.
Those for shares and for halving did, and we did not run them apart.
