# Multicast on the last hop

Merging saved nothing on the last hop: over a whole cluster the edges sent 102 to 119 copies for every 100
playing viewers. Piggybacking was invented for networks that copy. [The manual](../docs/multicast.md) has the
design and its figures. This is how it came about.

## Where it sits

Multicast could have been a second kind of stream, with its own merges and recoveries. We made it a way of
*delivering* the one kind instead. At the edge it is a second `LastHop`. At the player it is a `Network` that
wraps the real one, so `Feed` never learns that datagrams exist. Every rule about order, handovers and
recovery is thus written once, and the seeded simulation tests both ways with the same checkers.

The price is that two channels must look like one ordered link. The rule that does it: whenever a viewer
leaves a channel, for any reason, the edge says where the channel's part ends, and the player completes that
part before it acts on any later message. The alternative was to send the last half second again on the
socket at every merge. That is simpler, but it cannot know what is missing after a longer loss.

## Forgery

Every viewer holds the channel's key, so a key alone cannot tell the edge from a classmate. These were
weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A signature for each datagram | Tens of µs each, which is several unicast sends. Small classes would cost more than before |
| A MAC for each viewer in each datagram | Bytes and work grow with the class, which is what we set out to stop |
| Keys disclosed later (TESLA) | Each frame waits for its key, out of the rate budget's 250 ms. It also needs bounded clock error |
| Hashes of coming frames on the socket | A write to each viewer again, and the edge holds too little of a stream to make them rare |
| **One signature over a hash tree of the datagrams that leave together, across channels** | 66 to 162 bytes a datagram |

At first each turn of the loop signed its own datagrams. With 5,000 viewers on three edges, the cipher library
was then 16% of the edges' time, since most turns had only a few. They now wait up to 5 ms for company.

## The brake

A brake holds frames back for one viewer, and a datagram cannot be held back for one. The player could have
held them itself. But then "the socket" of the rate promise would have been a buffer's output, and the check
would have proved nothing. So the viewer goes back to their own copy before the hold comes. It took three tries:

| Rule | What the simulation found |
|---|---|
| Look at the one message that is 600 ms ahead | A viewer who joins a channel after a merge has holds that are nearer than that: +5.6% |
| Look at every message within 600 ms | 5 of about 60 seeds failed, most of them just after a drain. The stream changed to larger batches, so frames left sooner than foreseen |
| **Assume that any frame may leave 200 ms early** | Those 5 and 101 new seeds pass |

## Other things that the tests found

- **The timer for a missing datagram ran from the last arrival.** With jitter, each datagram came just in
  time and the delays added up to a broken window. It now runs from the edge's stamp.
- **A viewer who said that it heard a channel had no timer until its next frame.** If no datagram followed in
  time, nothing asked for a repair.
- **A seek during a repair skipped two frames.** The repair was given up, rightly, but the old run's later
  frames were still passed on.
- **An overloaded player asks for repairs of datagrams that it has not read yet.** 5,000 players on two cores
  made 475,145 repairs and 23,007 fallbacks in 260 s, with 30,592 rate violations. The same two cores were
  overloaded by unicast too, with 88. Alarms now count only up to what the process has read.

## Measuring it

All runs use `benchmarks/multicast/run.sh` and seed 1, unless the row says otherwise. The program is that of `ca74e0f`,
but for the first four rows, whose build was a few minutes older. "Crowded" is a 32-core machine with a load average of 20 to 40,
of which the run could use 18 cores at low priority. Bytes are the link's, for each viewer-second.

| Run | Span, s | Streams a viewer | Frame bytes over streams' | Bytes | Viewers an edge core | Repairs, fallbacks | Violations |
|---|---|---|---|---|---|---|---|
| *Trials of the script, crowded, 500 viewers, 128 bytes* | | | | | | | |
| Multicast, 0.5% loss | 10–25 | 0.99 | 0.98 | 5,526 | 1,332 | 61, 0 | 0 |
| Multicast, a kill (0.49 s to recover) | 10–25 | 1.03 | 0.94 | 5,484 | | 0, 0 | 0 |
| Multicast | 3–8 | 1.13 | 0.90 | 6,105 | 727 | 0, 0 | 0 |
| *Crowded, `steady-brief`* | | | | | | | |
| Multicast, 20,000, 128 bytes, 4 edges. Overloaded: 6,474 played, 78,762 refusals | 100–120 | 0.75 | 1.34 | 5,933 | 1,415 | 2,917, 985 | 121,864 rate, 199,379 start, 9,899 resume |
| Multicast, 5,000, 1,000 bytes, 2 edges, profiled | 130–160 | 0.29 | 1.09 | 9,058 | 6,527 | 0, 0 | 556 rate; the first three at 53.9 s on one edge |
| *Nine cores each, `steady-brief`, 5,000, 1,000 bytes, 3 edges* | | | | | | | |
| Multicast | 300–360 | 0.21 | 0.99 | 6,129 | 6,495 | 0, 0 | 0 |
| Unicast | 300–360 | 0.29 | 3.42 | 26,637 | 4,685 | | 1 fraction |
| Multicast, 0.5% loss | 140–200 | 0.23 | 1.37 | 9,431 | 5,268 | 41,681, 0 | 0 |
| Unicast, 0.5% loss | 140–200 | 0.30 | 3.36 | 27,646 | 4,506 | | 6 rate |
| Multicast, a kill: 1,763 recover in 0.91 s at the median, 1.18 s at most | 120–160 | 0.25 | 1.05 | 7,917 | | 0, 0 | 1 start (501 ms) |
| Unicast, a kill: 1,769 in 0.73 s, 1.43 s | 120–160 | 0.29 | 3.41 | 26,112 | | | 0 |
| Multicast, a kill, seed 2: 1,888 in 0.83 s, 1.12 s | 110–140 | 0.25 | 1.00 | 7,508 | | 0, 0 | 0 |
| Unicast, a kill, seed 2: 1,090 in 0.50 s, 0.62 s | 110–140 | 0.33 | 3.05 | 26,368 | | | 0 |
| *Another machine, 32 cores, 20,000, 128 bytes, 8 edges* | | | | | | | |
| Multicast, `steady-brief`. Generator overloaded | 180–240 | 0.15 | 2.14 | 2,010 | 6,434 | 41,965, 600 | 1,098 rate, 22 start, 1 fraction |
| Multicast, `steady-study` | 180–240 | 0.07 | 1.02 | 614 | 9,919 | 8,371, 111 | 243 rate, 259 start |
| Unicast, `steady-brief` | 180–240 | 0.14 | 7.12 | 4,247 | 7,078 | | 1 fraction |

The runs of 20,000 on the other machine were `FROM=180 TO=240 EDGES=8 benchmarks/multicast/run.sh multicast steady-study 20000 128` and its like,
about 1,300 viewer-hours each. Its host kept the cores waiting for 8% to 19% of their time.

Three more runs were stopped with no result. In one, 20,000 players filled their nine cores, so the script now gives them
two thirds of the cores and not half. The other two were a pair of 5,000, stopped when the load average reached 50.

**Viewers a core: 1.4× at 5,000 and 0.9× at 20,000, against a target of 3×.** The profile of the crowded run of 5,000 is flat:

| Share of the edges' time | |
|---|---|
| Sending datagrams, in the kernel | 24% |
| Writes to TCP sockets, in the kernel | 15% |
| Of those two, interrupting the players' cores, which the virtual link does in place of a network card | 14% |
| Convoy's own code, where the largest function is `Brake::first_held`, at 3% | 21% |
| OpenSSL's cipher library: signatures, hashes, AES and handshakes | 14% |

Unicast made 8.3 writes for a viewer-second, at about 10 µs each, out of 213 µs in all. So removing every write for free
would give about 1.6×. The rest is mostly what streams cost, and no change to the last hop removes that. We tried no improvement.
The candidates are larger batches on steered streams, one system call's segments for a message's datagrams, and fewer edges, since
each signs 200 times a second however little it sends. A class that watches together should gain far more, and was not measured.

**Open: rate violations at 20,000, with multicast alone.** The first examples are all +6.0% by count, between 7 and 29 s, while viewers
arrive and merge fastest. The host kept the cores waiting for 1,526 and 1,137 core-seconds in those two runs, and for 646 in the
unicast one. A player that reads late would explain both the repairs on a link with no loss and a fast window after the delay. But
one of the two generators was not overloaded by its own measure, so a fault in leaving a channel for the brake is not ruled out.

**Open: unicast needed more streams.** At 5,000 it stayed near 0.29 a viewer where multicast reached 0.21, and it broke the fraction
at both sizes. Edges that wait for a core become thrifty and steer less, which would explain it. We did not read that gauge.
