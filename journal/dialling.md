# Whom a player dials, and when

## Problem

Two faults pulled opposite ways. When the four edges of a route froze, viewers waited 6.3 s beside eight idle edges: they needed more dials, sooner.
When HAProxy restarted, most of 1,200 viewers never played again: they needed fewer. A browser cannot tell a frozen edge from a busy one, as the kernel accepts for both.

## The rule

A player hurries only while that can keep its promise. Afterwards, and after a round that reached nobody, it lets handshakes finish. [The protocol](../docs/protocol.md#whom-to-dial-and-when) has the times.
Routes now name over a third of the edges, up to the twelve that a victim has time for.

The C++ player also lost two things that no browser has: a fresh route at each request, and parallel handshakes with one proxy.

| Fault | Before | After |
|---|---|---|
| A route's four edges freeze, of twelve: the slowest victim, and a newcomer | 6.3 s, no answer | 2.1 to 2.3 s, 0.27 s |
| Simulated: 300 wait for 5 s of handshakes. Playing after 9.5 s, directly and behind a proxy | 240, 254 (`EAGER=1`) | All |
| Three edges are told to stop at once | Everyone is refused for a minute | One refusal. The first edge's viewers stall for 0.44 s at most |

## HAProxy

1,200 viewers, two cores for the proxy, and 2 s down. Each figure is one run on a busy machine, whose OpenSSL prefers P-384, so a connection cost the proxy 4 to 6 ms.

| Change | The last screen, after the proxy was back |
|---|---|
| None | 14.9 s here, and never in a tester's three runs |
| The players' rule alone | 8.9 s |
| With X25519 towards players | 16.4 s, with some still waiting |
| With one accept a turn, and a backlog of 512 for each thread | 11.3 and 12.1 s |
| **Turning connections away while a thread has 100 handshakes under way** | 6.3 s |
| As kept: 64 of them, and 3,000 connections a second | 5.3 and 5.6 s |

**Our wrong guess** was that only players abandon handshakes. HAProxy's log showed 3,600 answers of 503: it shares its time among all handshakes, so its own to the edges
passed their timeout of 1 s, after the player's had been paid for. A longer timeout would hide frozen edges, and a fixed rate would not fit every machine.

With 2,000 newcomers a second on one core, turning them away left 104 admissions a second, where its calm cost allows 265. `maxconnrate` leaves the excess to the kernel.
That gave 126 to 164 against 164, and 110 to 266 against 198, in the 8 s of demand. **In the next 4 s it fell to between 45 and 94**, with the proxy half idle. We suspect the generator's threads or ports, and did not trace it.
nginx needs neither: it admitted 128 to 363 against 176. Both now prefer the curves that nodes do, which we did not time apart.

## A cold restart

Every node was killed for 10 s, with TLS, on six cores in all. All of 8,000 viewers were fed 3.3 s after the cluster was ready.
**With 20,000, only 17,500 were after 32 s.** Those cores were full, by then mostly with frames, so this says little of a machine that fits them. We did not run that.
An edge that has no stream server yet still costs each player a handshake to say so: 8,000 players met 16,000 such refusals.

## What else failed

- A back-off of at most 2 s after every failure broke seven tests' limits on retries. It now applies only where no edge or no stream server was reached.
- A fixed 2 s kept players in step. It is drawn from 1.5 to 2.5 s.
- We planned a pool in which handshakes outlive their requests. Its stale first messages would have opened streams for nobody, and a request that waits does as well.
