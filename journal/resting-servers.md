# A stream server that rests

## The problem

On release night the stream servers took 338 processor seconds in 420 s, where 0.4.0's took 369. That is five times the bare path.
They took about 0.74 cores at any load, so the cost was fixed. Each of 17 servers wrote to each of 31 edges every 40 ms, asked TCP twice about
that link, and woke for each of its ten orders a second.

## What we chose

- **A server with little to send works every 120 ms**, which is a *beat*. It does so while a beat's frames are under 64 KiB for the mean edge and 256 KiB for any, it uses under a third of its room,
  and nothing presses: no congestion, silent edge, refusal, burst or late disk. Streams are sent far enough ahead to keep their whole lead meanwhile.
- **An edge sends its sign of life in answer to a delivery**, which says when the next will come. So all edges' arrive together, and the server gathers them for 2 ms.
- What is the same for every edge is worked out once in a turn.

Both ends still give up after 800 and 820 ms of silence, and a server that has been silent for 120 ms still gets no new streams.
The price is that a blackout's silence can be 80 ms longer, which leaves 60 ms of slack where there were 140. A young stream wastes 40 ms more when it closes, which `convoy sim` leaves out.

| A slice of the night with 31 edges, in milliseconds of processor time a second | Before | After |
|---|---|---|
| Three servers, 7,190 and 6,600 streams. Both runs were overloaded while viewers arrived | 127 | 64 |
| One server, 2,820 streams | 47 | 28, 31 |
| The same, in runs where the server hardly rested | 48, 38 | 41, 41 |
| The same, with the final rule | 44 | 28, 27 |

Our first rule allowed no edge over 64 KiB, and none that was congested. So one edge could keep the server awake, which we take for the cause of the third row.
Allowing every edge 256 KiB broke the rate promise on a simulated link that was slower than stated.

These slices crowded 31 edges onto four to six cores, and most had late starts. A link went from about 46 packets a second to 27, of which 18 carry data. The changes were not timed apart. What is left is mostly frames:
making, framing and encrypting them.

## What the rest broke

| What | Why | Now |
|---|---|---|
| A play waited too long on a server that could speak and not hear | An echo may take a beat | An opening is answered at once, so it has a deadline of its own |
| A play left a slow server 1 ms before that spoke again, and was refused | A delay on all links ended first on another | A server whose own silence has just ended is no better choice |
| A drain crawled behind one stream that no other server could read | Its retry took the only move of most beats | It stays marked until it has moved |

## Not built

- **A tick of 80 ms for all.** By our estimate it would just reach half, and it doubles the bursts of real video.
- **Slower beats on idle links.** A frozen server would then be picked, and each such start would take 120 ms longer.
