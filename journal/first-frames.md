# Where a first frame's time goes

**On separate virtual machines the near players' p99.9 is about 200 ms, and the target of 100 ms is missed.** Little of that is spent in an edge's decisions.

## Problem

A full-size night had a p99.9 of 259 ms, and 3.1% of its near starts took over 100 ms. The report said only whether the connection was new. We suspected handshakes
at low priority, the 150 ms hedge, and TCP's timeouts.

The histograms spoke against any fixed wait. On open connections the quickest start took 4 ms, the median 17 and the p90 42, with no step at 40 or 200 ms. Slow starts
were rare in the first two minutes, and grew with the load. So the report now gives each start's stages, and the edge that answered.

## The stages

Near players on virtual machines of four cores, whose network is a tunnel in user space. These are [runs 5 and 6](calm-release-night.md), in milliseconds.

| | Night: median | p99.9 | Premiere: median | p99.9 |
|---|---|---|---|---|
| The whole start | 17 | 207 | 17 | 199 |
| Opening: TCP, TLS and the WebSocket | 20 | 174 | 18 | 154 |
| From then to the admission, which includes the stream server | 6 | 54 | 6 | 62 |
| From request to admission on an open connection | 12 | 159 | 10 | 95 |
| From admission to the frame | 0 | 0 | 0 | 0 |
| TCP's smoothed round trip, delayed acknowledgements included | 13 | 69 | 9 | 44 |
| Starts over 100 ms | 3,461 of 261,315 | | 1,915 of 160,847 | |
| Requests that took as long inside an edge, the distant players' too | 119 of 291,324 | | 19 of 179,931 | |

- **The night's slow starts follow the machines.** Two of the 60 edges had 1,435 of them, and their hosts took 27% and 12% of their time. One generator that lost 17% had 567.
  The rest are still about five times too many. They are spent between the player and the edge's deciding thread. The stages cannot tell the tunnel from a socket thread that waits for its processor.
- **The premiere's are partly ours.** 751 fell in two seconds of the herd's seek. A seek dials its band's owner, and asks its open connection only after the hedge.
  The 564 starts that a second edge answered had waited 170 ms at the median before asking it, and an answer on an open connection then took about 14.
- Nine new connections in ten are a student's first. The web player opens that one while the student reads the page. A trace does not say how long they read, so the measured
  player does not, and its figures err against Convoy.

## A successor that did not read

On [one machine](one-machine-night.md), starts on open connections took up to 385 ms and saves a second, in runs with a frozen edge. A loop gave socket events 1 ms of each turn.
A successor's turns are long, so saves, seeks and the stream servers' frames queued behind each other. [An earlier trial](wake-ups.md) had seen no gain from more, but it had no failure in it.

Events now get twice the time of the last turn's output, as long reads already did. We froze one edge under a hastened night of 7,500 viewers with TLS on six cores.
That overloads the rest, which refuse thousands. One run each:

| | 3 edges: before | After | 4 edges: before | After |
|---|---|---|---|---|
| Slowest recovery, s | 3.27 | 2.88 | 3.18 | 2.44 |
| Slowest answer on an open connection, ms | 223 | 122 | 520 | 364 |
| Violations: resume | 5 | 3 | 35 | 2 |
| Violations: start | 592 | 327 | 129 | 109 |

The starts that stay late are in opening, which took up to a second. These runs came before handshakes got a larger share of a busy loop.

## Not built

| Option | Why not |
|---|---|
| A seek asks its open connection well before the hedge | The most promising: seeks are two thirds of the premiere's slow starts. But each early answer leaves a viewer off their band, and we had no full-size run left to price that in streams |
| A shorter hedge for all | An eighth of the night's new connections take over 50 ms, and each would cost a second handshake on machines that are already slow |
| No [gathering](wake-ups.md) while a start is under way | By our reckoning it is most of the 10 ms that a start takes on loopback, and about 5 ms elsewhere. It is no part of the tail |
| Handshakes on the loop while it is idle, or at normal priority | Open connections have much the same tail at night, with no handshake |
