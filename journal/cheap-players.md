# Cheaper players in the load generator

**The generator takes a fifth less time, and nothing that it checks has changed.** [Another round](#another-round) saved at least a tenth more.

## Problem

In [a full-size night](calm-release-night.md), a generator that lost 29% of its time to its host fell behind, and had 1,489 of the 1,627 unexplained
violations. The generators took 18.9 cores, more than the edges. On one machine their cost limits the audience.

## The profile

Release night at a scale of 0.08 with TLS cost about 25 µs a message, and a message held two frames. The kernel had 52% of that, and our code 37%.

- Asio re-arms a socket with `epoll_ctl` for each wait, and allocates an operation. That was about an eighth.
- Our code had no hot spot. Each function's time lay where it first touched an object: the connection, its key, the player, the viewing, two checkers and
  four queues. A viewer's turn comes every 40 to 200 ms, and by then all have left the cache. Each pointer leads to the next, so the misses came one by one.

## The roofline

A player with a socket of its own must be woken, make one `recv` for each message, acknowledge it and decrypt it. On loopback the acknowledgement
is processed in the same call. In the final profile (3,000 players on one lecture) the kernel has 63%, the cipher 1% and handshakes 2%.
So players that did nothing would cost two thirds of today's. That is an estimate from the profile: we wrote no bare receiver.

## Options

Generator time for each frame checked, on release night at a scale of 0.04 for 400 s with TLS. The three builds ran side by side on six cores of a busy
32-core AMD EPYC virtual machine, three times.

| Build | µs a frame | Against the first, in each run | The edges' µs a frame |
|---|---|---|---|
| `2cbf6d9` | 9.7–10.6 | | 10.4–11.4 |
| Connections in an `epoll` set of their own (`9c88d42`) | 8.9–9.7 | −8.4 to −8.8% | 10.5–11.5 |
| **And a player's memory fetched together** (`1a5482f`) | 7.8–8.6 | −19.4 to −19.9% | 10.4–11.3 |

On the next full-size night the generators took 12.3 cores, and the busiest thread 33% of one instead of 52%. That run also had 23% fewer messages, and other machines.

| Not adopted | Why |
|---|---|
| Huge pages for the allocator | One run gave no gain. We had expected much from fewer page walks in a virtual machine, and did not check that it got any |
| Asio's own reads, which skip the re-arming | Each waiting connection needs a buffer of its own |
| `io_uring` | It saves the entry into `recv` but not TCP's work, and containers often forbid it. Not built |
| Fewer acknowledgements, by `TCP_QUICKACK` | They are a sixth of the time, but a browser sends them, and the edge's costs would be understated |
| The kernel's arrival times in place of the reader's clock | It would hide the generator's lag, and so change what is judged |

## After a hold-up

A thread that has been held up finds every socket readable, and the last viewer waits for the whole sweep. We stopped a generator of 3,000 players eight times for
200 ms, beside the old build. Its latest turn came 241–288 ms late, against 264–303, in three runs. Neither broke the rate.
The ranges overlap, so **catching up is not shown to be quicker**. More threads would shorten the sweep, for more wake-ups. We did not try them.

## Another round

On a slice of release night the kernel had 60% of the generator's time. Acknowledgements alone had 32%, of which two thirds is the edge's side of them.
The rest was again mostly cache misses. The builds ran side by side with 2,900 viewers each, so that all met the same neighbours.

| Change | The generator's time, in each run |
|---|---|
| **The memory of 16 ready players is fetched together**, one pointer deep at a time, and small frames are compared with vector instructions | −4%, −4%, on overloaded cores |
| **Huge pages.** This time we checked: the machine gives them only on request | −8%, −6%, −7%. The edges took 6 to 7% less too. The generator grows by 24 MB. **Taken out again**, see below |
| One thread in place of two | −16%, −5%, with violations on those crowded cores. **So threads are capped only at one for each core**, over all the parts on a machine |
| Turns of 2 ms in place of 1 | −1%, +12% |

A large night had about 60 threads, each with four more for handshakes. It now has 30 and none. Stored frames are hashed with XXH3, which we did not time.
Every frame and promise is checked as before.

Huge pages made a fresh cluster's first starts late. With TLS on two cores, the slowest of the first 268 took 76 to 402 ms with them, and 22 to 91 ms
without, in seven alternating pairs. Four audit runs of five with TLS broke the start promise in their first second, with up to 930 ms.
We did not measure the edges' part and the generator's apart.

## A third round

In a whole night the kernel had 48% of the generator's time. A heap of alarms had 3.5%, and woke each player about once a second for a deadline that its next message had put off.
The buffers of digests had 4%, and grew by 60 KB a viewer. Generators of different builds ran side by side against one cluster, with about 3,000 viewers each, on a busy machine.

| Change | The generator's time, in each run |
|---|---|
| **An alarm is put off by one store, and digests that rise by equal steps are kept as one run.** Not timed apart | −8% on overloaded cores, −10% |
| **Huge pages that are touched before the trace starts**, for threads with over 1,365 viewers. No start then waits for one | 0% on overloaded cores and under a profiler, −3% |
| Turns of 2 ms, or of 4 | −2% either way, for 1.6 or 5 ms more in the median start |

The screen's check still gets the digest of the very bytes that arrived. I expected a tenth from longer turns, but the cost is in each message: the kernel now has about three fifths.
So the nested `epoll` set was left alone. Only fewer messages can take much more away.

## Longer turns, and guided builds

An eighth of release night ran on four cores of a busy Xeon, with TLS. The generator's two processes had different settings in each run, so the machine's changing speed cancels out.
These are microseconds a viewer-second, from one run each, when a viewer still got 5.7 messages of frames a second.

| One process | The other | Gain |
|---|---|---|
| Two threads, turns of 1 ms: 100.3 | Two threads, 4 ms: 87.5 | **13%. Adopted**, for about 3 ms of the median start |
| Two threads, 1 ms: 97.6 | One thread, 4 ms: 79.5 | 19% |
| One thread, 2 ms: 83.8 | One thread, 4 ms: 80.1 | 4% |
| One thread, 8 ms: 81.5 | One thread, 4 ms: 79.4 | None |

That is more than longer turns gained above, on another processor. The generator now times an arrival to 4 ms, which is 0.04% of a window.
Fewer threads were not adopted. A trace whose streams are all steered costs several times as much a viewer, and a full thread reports violations of its own making.
Huge pages for all processes gave 87.1 against 103.4, but the edges and the store fell by as much in that run, so it shows nothing.

`experiments/profile_guided` built the program three ways. They ran at once, six times, each on eight cores of a quiet EPYC, through the first 70 s of release night. These are processor seconds of the whole run.

| | 1 | 2 | 3 | 4 | 5 | 6 | Ratio |
|---|---|---|---|---|---|---|---|
| Plain | 262.6 | 259.6 | 247.9 | 248.4 | 233.7 | 247.1 | |
| Optimised at link time | 257.1 | 259.4 | 246.0 | 247.0 | 237.8 | 244.5 | 0.995 |
| The same, with a profile | 246.8 | 247.5 | 235.5 | 239.1 | 225.6 | 236.3 | 0.954 |

The cluster gained 4.4% and the generator 5.0%. Two runs of the plain build had violations, 232 and 6, which were not traced.
**Neither is kept.** Half of the time is the kernel's, and a profile would make `./run.sh` build twice, with a cluster's run between.

## The count of streams

The generator asks every stream server and edge for its counters each second. It made a TLS handshake for each question, which with 200 servers was five times as many as one machine's players made.
It now keeps those connections. We did not time the gain apart.
