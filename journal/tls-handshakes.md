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
| **Also queue handshake steps, and give them 1 ms of each turn**, those under way first | Chosen |
| Handshakes on other threads | Not built. It would use spare cores, but a connection would then have two owners |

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
usually is there at the accept. It stays for the other case, which `TlsHandshakes` in `tests/net`
sets up: without the queue, all 100 handshakes run before a message that arrived behind them.

An earlier form of this trial showed rate violations with and without the queue. It gave 5,000
viewers and the rest of the cluster three cores. They went away with fifteen, and with the fix for
[the table of open files](wake-ups.md); we did not separate the two.

## What is left

One edge finishes 1,000 to 1,500 handshakes a second while it serves. Sharing ticket keys between
edges would skip the signature, but browsers offer a ticket only to the host that issued it.
