# Crowds at a proxy, and after an outage

Three aims had been reasoned and never measured. `benchmarks/failover` now measures them with real players.
The machine was busy, and its speed changed from minute to minute. A † marks a run in which other jobs may have shared the cores.

## A proxy at ten times its limit

The aim is 80% of its best. The proxy had one core, and players left after 2 s. Each figure is one run.

| HAProxy's settings | Offered a second | Admitted |
|---|---|---|
| 3,000 connections a second, and 64 handshakes at once | 300, 450, 4,000 | 174, 211, **0** |
| One accept a turn in place of that rate, and a queue of 512 | 230, 300, 2,500 | 202, 237, 155 |
| The same with 16 handshakes, and then with a queue of 64 too | 2,500 | 164, 76 |
| With `abortonclose`: 64 handshakes and a queue of 512, or 32 and 1,024 | 2,500 | 187, 180 |
| With `abortonclose`: 16 and the default queue, or 8 and 1,024. The generator was overloaded | 2,500 | 91, 91 |
| **As kept: 64, and 512 for each thread** | 2,200 to 2,300 | 218, 172†, 162†, 187†, 180† |
| The same, just over its limit | 210 to 260 | 192, 185†, 112†, 124†, 147† |

We think that one accept a turn works because HAProxy takes one step of a handshake in each turn, so turning away can never take all its time.
A low limit on handshakes backfires, as a player who is turned away at once dials the next edge at once: 22,000 dials a second against 5,500.
This machine's OpenSSL prefers P-384, which HAProxy 2.6 cannot be told to avoid towards edges.

| nginx's queue | Offered a second | Admitted |
|---|---|---|
| As long as the kernel allows | 450, 4,000, 5,000, 6,000 | 450, 475, 216†, 236† |
| 64, and 512, for each worker | 5,000 | 504†, 472† |
| **128** | 600, 5,500 | 600, 562 |

That is 94% of the most that we saw it admit. But 600 took only 83% of its core, so its best may be 720, of which it kept 78%.

## An edge

Offered 2,200 and 20,000 a second in turns, one core admitted 2,140 and 1,787, then 2,019 and 1,995, then 1,636 and 1,789.
So it kept 84 to 93% of its best. The calm figure varies as much as the other, which may explain [the earlier 71%](greetings.md#overload).

## An outage of everything

The aim is 2 s plus 1.5 times the handshakes. We take [800 µs for both sides of one](greetings.md#libraries), which gives 5 s for 20,000 viewers on eight cores.

| Version | Viewers | Cores busy before | The last plays after, s |
|---|---|---|---|
| Before, with four edges of eight threads | 20,000 | 7.7 | 3,900 still waited after 24 |
| Before, with one thread each | 20,000 | 7.3 | 14.8 |
| The same in 100 classes, with fewer threads in the generator | 20,000 | 6.7 | 11.4 |
| Players look every 1 to 2 s | 8,000 | 3.1 | 2.8†, for an aim of 3.2 |
| **As kept**, with eight edges | 20,000 | 7.3, 7.8 | **11.2, 10.2** |
| The same with four edges†, and with eight† | 20,000 | | 15.4, and 7,400 still waited after 19 |

**The aim is missed on these cores.** The frames of those who are back leave nothing for the rest. Half play after 3 s. We did not run it on a machine that fits 20,000.

Edges spent four cores refusing players before they had a stream server, as each player tried all four. Now the first such refusal after an outage ends the round.
We did not time that by itself. Looking every 1 to 2 s broke a test's limit on dials, so it is 1.5 to 2 s.

On 32 idle cores, at 98f01527, it was worse: the last played after 18.4 s, where the limit is 2.75 s, and players opened 1.13 million connections. So a lack of cores is not the cause.

### The trace

We gave the benchmark a timeline. Most played within 2.5 s, and the rest then waited beside idle edges. **The million dials were a false lead:** they are as many now, as nearly all meet a closed port during the outage.

1. A young edge charged the cost of admitting 1,500 a second to its few viewers. Its room fell to between 15 and 1,500, where it has over 5,000.
2. It spaces retries by how many wait, so the thousands whom it refused were told to wait for many seconds.
3. An edge with no map named itself as the only one, and drew every player to it. That was our first guess, and mending it alone gained nothing.

| 20,000 viewers on 32 cores | The last plays after, s | Refusals for the processor |
|---|---|---|
| Before | 14.0, 6.4, 11.8 | 4,000 to 12,700 |
| An edge with no map names none | 18.6, 2.15, 15.1 | 1,700 to 21,300 |
| And the edge calls the refused back | 2.17, 2.16, 2.16 | 650 to 1,600 |
| **And up to 400 µs for each request is charged to no viewer** | 2.14, 2.14, 2.16 | 0 |

No run lost the rate. The host was quieter for the last two rows: its processors waited 0.3 to 3 s in a run, against 2 to 150 s. The floor is the players' look every 2 s, and their gathering.

With `--viewers 10000 --late 10` on six cores, one edge has the crowd to itself for 10 s. The last played 19.9 s after the others were ready, and now does after 0.5 s, in one run each. That edge took nearly all of them.

**Whom to call.** An edge cannot know where room has appeared, so it calls twice as many as have left its list in the last 100 ms. We did not build a cap on the wait, as a refused victim's round costs three handshakes.
Viewers who are let go for want of slots are not called, and may wait 5 s. While requests pour in, a node's price can fall and cannot rise, which leaves it to the check on its backlog.

**Eight cores still miss**, with 9.2 and 8.0 s for a limit of 5 s, and thousands lose the rate. They break promises before the fault, as the crowd arrives. Afterwards the frames of those who are back leave time for 1,600 handshakes a second,
and standbys and 6,000 handovers compete for that. The second run also finished dialled handshakes before it began more, which we dropped, as it showed no clear gain. Holding handovers back in a crowd was not tried.

### What competed on eight cores

The edges' counters showed three kinds of work that could have waited. They steered in small messages throughout, at seven writes a second for a viewer. They offered 1,900 handovers, and asked for standbys.
An edge did not know that time was short, as its gauge counts all threads of low priority as idle, and so its own handshakes too.

Now that work waits while handshakes take over a tenth of the room and victims rush in or frames are late, and while the processor is in trouble.
Late frames alone would hold it back after every stall of a virtual machine, and victims alone after every cheap failover. The cost is that such victims get a standby 25 s later.

| Version | The last plays after, s | Rate violations | Late starts |
|---|---|---|---|
| Before | 9.7, 14.1‡ | 3,952, 5,378‡ | 2,597, 3,081‡ |
| That work waits for any victims or late frames | 8.6 | 0 | 1,099 |
| And a dialler ends a begun handshake first | 7.2‡ | 1,446‡ | 295‡ |
| **As kept** | 6.8, 6.8 | 223, 261 | 87, 43 |

A ‡ marks a run under a profiler. The versions did not take turns, and the last row has that hour's other changes. Its late starts came as the crowd first arrived, before the fault.
The order of handshakes helps only the generator, whose new dials starved those that an edge had already answered.

**The limit of 5 s is still missed.** The players take over 3 of the 8 cores, and in a profile a handshake cost about 1.4 ms for each admission, where the limit assumes 0.8.
Players who wait still dial every 2 s, so edges accepted 51,000 connections for 20,000 viewers. A longer wait was not tried, nor was keeping a refused player from hurrying. We did not run 32 cores again.

## A third of the edges

Four of twelve froze, all on one route. On four cores the slowest recovery took 2.34, 2.33 and 2.35 s. The director froze too in the last two, and the last came before most standbys.
A run† on three cores took 6.9 s, and had 1,057 late starts too.

## A victim's cost

`victims.py` on a slice of release night, on six cores, in turns: 0.4.0 took 728, 962 and 1,002 µs of the edges' time, and `8959d9c3` took 625, 460 and 503.
That is 59% in all, for an aim of half. The figure includes the frames of those who recovered sooner.

A profile then showed two things. Handshakes were a third of it, as an edge's first 200 viewers were never asked for a standby. And decoding a victim's holds, and sorting them into the brake, took over a quarter.
Now a renewed pass asks for a standby, Boost.JSON decodes into a buffer on the stack, and a hold is replaced in its place. In one profile each, the handshake threads fell from 175 to 25 µs a victim, and the rest from 394 to 233.

On a new slice, in turns, 0.4.0 took 1,073, 943 and 930 µs, and this version 343, 486 and 294. **That is 38%.** The aim of a quarter is missed. Opening victims' streams in larger batches was not tried.

At `295779f7`, on a third slice and in turns, 0.4.0 took 695, 854 and 930 µs, and this version 196, 243 and **556**. That is 40% in all, and 60% in the last pair.
