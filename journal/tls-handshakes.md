# TLS handshakes in a burst

## Problem

When an edge dies, thousands of viewers connect to its successors at once. The first trial with TLS
(3,000 at once, 1,000 playing, on a shared machine) left a playing viewer's frame 1.4 s late, broke the
rate for all 1,000, and had 1,965 newcomers unserved after 8 s. That edge was also short of CPU, as
it did not batch yet.

## The curve

A profile put 76% of a server's time in `EC_POINT_mul`, though `openssl speed` showed X25519 at 36 µs.
The machine's OpenSSL settings listed P-384 first, and OpenSSL 3.0 has only generic code for it.
Convoy now sets its own order: X25519, P-256, P-384.

## Sharing the thread

| Option | Outcome |
|---|---|
| Accept for 1 ms of each turn, and shake hands as data comes | Built first. It assumes that the greeting is there at the accept. If greetings come later, they all queue ahead of the stream servers' frames |
| **Also queue handshake steps, and give them 1 ms of each turn**, those under way first | Chosen at first, and still used on a single core |
| Handshakes on other threads | Put off, for fear of two owners. [Built later](#a-pool-of-threads) |

3,000 connections at once, with 2,000 viewers playing, on a 32-core AMD EPYC virtual machine
(`benchmarks/fanout`, three runs):

| Edge | Last handshake | Latest message | Rate violations |
|---|---|---|---|
| No TLS | 0.23–0.27 s | 20–36 ms | 0 |
| P-384 only, with the queue | Over the 5 s limit: about 2,300 unserved | 12–14 ms | 0 |
| X25519, no queue | 2.3–3.1 s | 48–91 ms | 0 |
| X25519, with the queue | 1.9–2.9 s | 18–103 ms | 0 |

The first two rows come from a build with an unrelated trial change to the loop's read time. In the
slowest run of each X25519 row some newcomers (415 and 92) got no frame before the end: the benchmark
asks for a frame 2 s ahead, and then waits up to 5 s for a stream to pass it.

The curve made the difference. The queue shows no gain in this benchmark, because on loopback a greeting
usually is there at the accept. It stays for the other case, which `TlsHandshakesWithoutThreads` in `tests/net`
sets up: without the queue, all 100 handshakes run before a message that arrived behind them.

An earlier form of this trial showed rate violations with and without the queue. It gave 5,000
viewers and the rest of the cluster three cores. They went away with fifteen, and with the fix for
[the table of open files](wake-ups.md); we did not separate the two.

## Where a failover's 2.3 s went

With that design (c2b9d2c), the audit's edge kill took 2.31 s with TLS and 0.62 s without. A profile
of every process, in a run of 2.19 s on six cores, showed three things:

- The successor's thread was 73–97% busy for 1.6 s.
- The load generator's four threads were near 100% too. Real viewers do not share a processor.
- After 700 ms the players who still waited asked a second edge and then a third, so there were more handshakes than viewers.

`experiments/cheap_handshakes` times each side alone. Microseconds for a handshake, in three runs on a
busy shared machine:

| | Client, P-256 | Server, P-256 | Server, RSA-2048 |
|---|---|---|---|
| One thread | 456–893 | 254–471 | 491–772 |
| The server tuned: no ticket, no look at the files, no chain building, AES-128 with SHA-256 | 413–863 | 189–366 | 438–523 |
| Six threads | 1,177–1,283 | 454–520 | 679–795 |
| Six threads, and a library context for each client thread | 500–690 | 320–417 | 652–799 |

By `openssl speed`, the server's arithmetic is about 70 µs with P-256, and an RSA signature 250 µs.
Most of the rest is spread over OpenSSL 3.0's look-ups of algorithms and its allocations, which no setting
reaches. We had suspected the ticket: it costs 22 µs. It stays, since a browser can use it when it comes back
to the same edge.

The client costs more than the server. Two fifths of its time goes to decoding the certificate, mostly in
building a decoder from the library's shared tables. So each thread of the generator now has its own library
context. It still makes a full handshake and checks the certificate, so the edge's work is the same.
**Part of the gain in the audit is therefore the generator's.** The next table separates the two.

## A pool of threads

The loop still owns every connection and waits for its socket. It lends the TLS session to a pool for one
step that cannot block, and touches neither session nor socket until the step is back. A connection that
ends meanwhile keeps its socket until then, or the next connection could get its number.

The burst [described below](#the-burst-in-020), with the new generator in every
row. The builds took turns on an otherwise idle 32-core machine, three runs each. The rows marked * ran on a
second such machine.

| Edge | Cores | Last handshake, P-256 | Latest message | Last handshake, RSA | Latest message |
|---|---|---|---|---|---|
| One thread (c2b9d2c) | 1 | 2.5–2.9 s | 28–66 ms | Over 5 s | 30–80 ms |
| One thread, tuned (a patch in 75494b1) | 1 | 2.3–2.7 s | 28–101 ms | Over 5 s | 54–77 ms |
| Pool, 1 thread at nice 5 (e7666c6) | 1 | 3.2–3.5 s | 136–188 ms | Over 5 s | 143–187 ms |
| **Steps on the loop** * | 1 | 2.8–3.6 s | 162–212 ms | Over 5 s | 95–211 ms |
| Pool, 2 threads at nice 5 | 2 | 1.3 s | 14–44 ms | 2.6–3.0 s | 93–263 ms |
| Pool, 1 thread at nice 10 * | 2 | 1.4 s | 27–101 ms | 3.7–3.9 s | 124–223 ms |
| **Pool, 2 threads at nice 10** * | 2 | Not run | | 2.7–2.8 s | 116–164 ms |
| Pool, 8 threads at nice 5 | 8 | 0.53–0.61 s | 20–25 ms | 0.67–0.71 s | 12–18 ms |
| Pool, 7 threads at nice 10 * | 8 | 0.50–0.54 s | 14–23 ms | 0.67–0.76 s | 11–38 ms |

Tuning gains about as much as runs differ, and gives up tickets and renewal. The pool won, with a thread
for each core, up to eight, at nice 10. The manual takes the nearest rows measured, and c2b9d2c's for no TLS.

**A wrong guess.** On one and two cores frames came late, and four runs broke the rate promise (10 to 110
violations). We blamed the threads for taking the loop's time, lowered their priority, and let the loop take
the steps itself on one core. Frames were as late as before. Taking greetings oldest first changed nothing
either. The cause was another change since c2b9d2c: newcomers who have missed their frame are now seated together at
once, and messages then held 3.2 frames instead of 4.2, more writes than one core had time for. With that seating
switched off, in two runs, those already playing saw 48 and 76 ms, against 51 and 194 ms with it, but 450
newcomers stayed unserved in one. We left it on. The loop still takes the steps on a single core: that measured no worse than
a thread, and does not depend on the scheduler.

**The order.** Oldest connection first was built first. A viewer who pressed play then waited behind the whole
burst, in the generator's pool as well as the edge's: starts took up to 1.3 s. Now handshakes under way go first, and
then the newest greeting. No order shortens the burst itself.

**A bound.** Threads answer greetings faster, so a flood would have held more memory for its 5 s. At most 10,000
handshakes may be unfinished, and one more closes the oldest. On one core the old edge accepted 3,100–3,300 half handshakes
a second and grew by 254–269 MB. The new one accepted all 8,000 offered, and grew by 139–154 MB.

## In the audit

An edge with about 3,200 viewers fails. The slowest recovery in seconds, three runs, on an otherwise idle 32-core
machine that ran three or four clusters at once, with their faults 3 or 4 s apart. We added a scenario with a kill and then a freeze,
and an RSA certificate. The last two trials left out the final reading of positions, to save time.

| Edge's threads | Threads for each generator loop | Certificate | Kill | Freeze |
|---|---|---|---|---|
| 1 | 2 | P-256 | 1.53–1.64 | 1.84–2.02 |
| 2 | 2 | P-256 | 0.86–1.25 | 1.44–1.62 |
| 4 | 1 | P-256 | 0.98–1.11 | 1.54–1.65 |
| 4 | 2 | P-256 | 0.98–1.04 | 1.27–1.45 |
| 4 | 4 | P-256 | 0.75–1.00 (six runs) | 1.15–1.52 |
| 4 | 4 | RSA | 1.29–1.39 | 1.78–1.86 |
| 8 | 4 | P-256 | 0.74–0.80 | 1.32–1.43 |
| 8 | 4 | RSA | 0.94–1.20 | 1.53–1.59 |
| **8, at nice 10** (f1d72bc) | 4 | P-256 | 0.75–1.08 | 1.18–1.40 (six runs) |
| **The same** | 4 | RSA | 0.92–1.01 | 1.48–1.52 |

In the last trial a cut took 1.24–1.44 s, an edge that cannot send 1.27–1.29 s, and one that cannot receive 1.39–1.54 s.
No run broke a promise. That trial's slowest start was 0.28 s, and its worst window 4.3% off, where steering alone may use 4%.
The old build was not measured on that machine: the newer audit gave no result for it.

The generator's threads matter as much as the edge's. With the whole cluster on six cores of a busy machine, three trials
of a kill took 1.4–2.0 s. The two with sixteen generator threads broke promises (39 rate windows, and one start of 0.56 s), and the one with
four did not. So each of the generator's loops takes one thread for every eight cores.

## The rest of the way to a frame

The loop's thread spent 400 ms on a burst of 3,000, its 200 streams included: 128 ms in writes, 49 ms in accepting, 38 ms on the
requests to play, 35 ms on tokens and 23 ms on HTTP. The largest part that could move was `SSL_new`, 18 ms of the accepting,
and the first step now does it. We did not time that change alone.

Steady service is unchanged within the spread. With 1,500 viewers, in viewers per core, c2b9d2c against e7666c6:
11,500–12,500 against 10,400–11,700 without TLS, and 8,200–8,400 against 7,600–8,700 with it. Memory was the same.

## What is left

- With RSA a freeze is at the aim of 1.5 s, not under it, and so is an edge that cannot receive.
- One core gains nothing, and real viewers add three round trips that loopback lacks.
- A player could begin its handshake with the successor before the 700 ms of silence are over. That would gain up to 300 ms,
  at the price of a burst at each false alarm. Not built.
- Threads with their own listening socket would also take accepting off the loop, an eighth of its work in a burst. Not built.

## Resuming at any edge

Slow starts are spent in connecting, so we looked at ticket keys that all edges derive from the cluster secret. We did not build them,
because no browser would use them. `experiments/resumed_sessions/browsers.py` serves WebSockets under one ticket key and one certificate:

| The next WebSocket goes to | Chromium 156 | Firefox 153 |
|---|---|---|
| The same host and port | Resumed | Resumed |
| Another port of that host | Full | Full |
| Another host | Full | Full |

A player names each edge by its own host or port. Behind a proxy there is one name, but then the proxy holds the sessions. Shared keys
would help only after an edge's restart, and would let the cluster secret open any ticket.

Nor is there much to gain. A resumed TLS 1.3 handshake takes the same round trip, and saves only the certificate.
Microseconds for a handshake, in three runs of `cheap_handshakes [--resumed]` on one core of a busy AMD EPYC machine:

| Certificate | Edge, full | Edge, resumed | Client, full | Client, resumed |
|---|---|---|---|---|
| P-256 | 293–369 | 204–284 | 503–635 | 186–261 |
| RSA-2048 | 622–809 | 266–301 | 535–742 | 242–272 |

The measured player never resumes, even at an edge that it has used before, where a browser would. So its figures err against
Convoy, by under a millisecond a connection. What shortens a start is a connection that is not opened.

## The burst in 0.2.0

Sessions do not resume between edges, so each of a failed edge's viewers needs a full handshake.
Here 3,000 connect in one instant to an edge on which 2,000 are playing, which is twice the default
capacity. The ranges are of three runs on a 32-core AMD EPYC virtual machine, with up to four rows at a time.

```sh
openssl req -x509 -newkey rsa:2048 -nodes -keyout rsa.key -out rsa.crt -subj /CN=edge -addext subjectAltName=IP:127.0.0.1
build/fanout edge --tls --viewers 2000 --burst 3000 --threads 8 --seconds 11 --cores 8    # for P-256
build/fanout ... --certificate rsa.crt --private-key rsa.key                             # for RSA
```

| Certificate | The edge's cores | The last handshake ends after | The latest frame message | Rate violations |
|---|---|---|---|---|
| No TLS | 1 | 0.20–0.23 s | 19–27 ms late | 0 |
| P-256 | 8 | 0.50–0.54 s | 14–23 ms | 0 |
| P-256 | 2 | 1.3 s | 14–44 ms | 0 |
| P-256 | 1 | 2.8–3.6 s | 162–212 ms | **10 in one run** |
| RSA-2048 | 8 | 0.67–0.76 s | 11–38 ms | 0 |
| RSA-2048 | 2 | 2.7–2.8 s | 116–164 ms | 0 |
| RSA-2048 | 1 | **Over the 5 s limit**: 780–1,070 unserved | 95–211 ms | **30 in one run** |

An edge of this size needs spare cores for TLS. The newcomers can wait 2 s. Those who take longer
get new streams that must be merged, and one core cannot steer so many viewers on time.
At the default capacity (`--viewers 1000 --burst 1500 --threads 2`, on a shared machine), one core with RSA
finished in 1.4–1.7 s, with no message over 25 ms late.

With 2,500 playing, 8,000 handshakes a second that stop halfway (`--viewers 2500 --flood 8000`) broke
no promise on one core or on two. The latest message was 7–26 ms late, and the edge grew by up to 210 MB,
viewers included.

