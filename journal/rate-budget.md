# Spending the rate promise's allowance unevenly

## The problem

0.2.0 steered 4% each way, which left 80 ms of a window's 480 for the network, so one lost packet broke the
promise. Its checker also judged the pace alone. A stream that ran 4% fast in batches of five passed that formula
and still put 265 frames into some windows. We added the count to the checkers first.

## The designs

Too few frames cannot be mended after the delay. Too many come 10 s later, so there is time to act.

- **The brake** keeps a standing margin on the slow side only. On the fast side the player reports late frames, and
  the edge holds that viewer back 10 s later.
- **The rival** has no brake. It gives each stream one symmetric limit from its viewers' measured paths: 4% where
  they are clean, and 1.2% where a quarter of them lose packets. It is `experiments/symmetric_limit/rival.patch`,
  which applies to `f475929`. `RIVAL_DELAY=265` makes it a fixed limit that covers 250 ms everywhere.

Real players on the emulator: 300 viewers of `steady-brief` for 100 s (7.7 viewer-hours), no buffer, 5,000-byte
frames, Reno, one run each. Streams are simulated: `steady-brief` at full size, seed 7, with the old lead of 240 ms.
0.2.0 needs 9.95% there.

| Design | Violations a viewer-hour on `wifi` | With a 250 ms hold every 30 s, at 100 ms | Streams on clean paths | With every path rough |
|---|---|---|---|---|
| Symmetric, from measured paths | 13.5 | 42.9 | 9.95% | 17.9% (+80%) |
| Symmetric, always covering 250 ms | Not run | Not run | 13.5% (+36%) | 17.9% |
| **The brake** | 0.4 | 0 | 10.85% (+9%) | 11.7% (+18%) |

A limit from measured paths learns of a delay only when it has struck, so it cannot survive the first one. A
limit that always covers it costs a third more streams. The brake is the only one that fits both.

Its times come from the player, and not from TCP's acknowledgements. A report describes arrival at the
program, which is what the promise is about, and it passes through a proxy. The price is that a player that
does not report caps its stream at +2.1%.

## What the first lossy runs showed

**The congestion control mattered more than the budget.** The test machine's default is BBR.

| Viewers' sockets | `wifi`, 5,000-byte frames | 40 ms and 2% loss, 128-byte frames |
|---|---|---|
| BBR | 47 a viewer-hour (500 viewers, and a lagging generator) | 33 in 8.6 viewer-hours |
| Cubic | 1.9 | 20 |
| Reno | 1.7 | 40 |
| Reno, linear timeouts for thin streams | | 24 |
| Reno, least timeout 100 ms and not 200 | | 8 |

Each is one run, and the right column's counts are small. Its loss is four times the target's, to get events at all.
We chose Reno with linear timeouts. Cubic is as good or better, but a process without privilege may use it only
where it is already the default. The shorter timeout is the best of all, and we left it out. Its socket option
needs Linux 6.15, and receivers that delay acknowledgements by 200 ms would set it off all the time, which our
Linux-only emulator cannot show.

**Four of Reno's ten violations at the socket were 263 frames in 9,997 to 9,999 ms.** The player's quickest path
is an estimate. A message of several packets arrives with its slowest one, so under jitter the estimate is
several milliseconds too slow. The brake allowed 3 ms for that. With 8 ms the same trace went from 13
violations to 3. What remains is nearly all on the slow side: gaps of up to 600 ms, probably from a lost repair or a loss
on top of an outage. Only giving up the slow side altogether would cover some of those, and that would
close streams at 4.5% and not 5.7%.

**A wrong turn.** A simulated seed showed the brake causing a violation: after a burst of 25 frames, holding the
next window to 262 leaves 237 in the one that starts just after the burst. No sender can keep both beyond 24. We
switched the brake off after delays of over 640 ms, and the same seed then failed with too many frames. The
fix belongs in the player, which asks anew when it holds more than 850 ms of frames. A held burst of 20 frames
with a batch of five right behind it can still break one window.

## Links between nodes

We first took a blackout of 250 ms for a delay of 250 ms. On a busy link it is not. TCP tries again after 200 ms,
inside the blackout, and then after 400 ms more. It then starts from one packet. With 300 viewers and a
blackout every 15 s, the edge took its servers for dead: 986 outages and 1,292 violations in a minute.

| Step | Result |
|---|---|
| Give up after 800 ms, and send 480 ms ahead | Still 536 outages in 90 s. The first delivery after the silence carried an old echo, so the server looked deaf |
| Count deafness only while the server speaks | No outage, but 42 windows with 237 frames |
| Send 520 ms ahead | Twice a server took the edge for silent, at 760 ms |
| Linear timeouts on both ends, and 800 ms | None in two runs of 90 s |

A server cannot wait much longer for an edge. At 860 ms a dead edge's streams overlap with those of its victims,
and the crash scenarios exceed their limit on streams.

The lead is wasted whenever a stream closes. Going from 240 to 480 ms cost 1.0% of the streams on `steady-brief`,
1.5% on `steady-study` with no buffer, and 0.3% over release night's cluster (simulated). Most closes are
merges, which the planner foresees, so a server could stop at the meeting. We dropped that: a merge that is
called off during a blackout would starve its viewers. Less batching near merges won back only 0.1%.

Reno was wrong for these links. With 1% loss and a round trip of 1 ms it could not carry 400 viewers' streams:
3,460 refusals and 135 violations in 90 s. They use BBR, whose pauses the lead covers.

## Promise 5

The worst minute, simulated with no buffer, seed 7:

| Viewers | `brief`, × √P | `study`, × √P | The worse of the two, × P / √R |
|---|---|---|---|
| 5,000 | 15.4 | 25.1 | 231 |
| 20,000 | 15.9 | 26.8 | 238 |
| 200,000 | 16.5 | 29.0 | 257 |

The old bounds of 16, 27 and 240 would hold at 20,000 with under 1% to spare, and fail at the largest size that the
design covers. So they rose to 17, 29.5 and 264.

## Against 0.2.0

0.2.0 ran under the same emulator with 300 viewers for 60 s (4.3 viewer-hours) and no buffer, once each. Its own
checker judged it, by pace alone, and its sockets used the machine's BBR. The figures for now are those of `docs/networks.md`.

| Violations a viewer-hour | 0.2.0 | Now |
|---|---|---|
| `fibre` | 0.5 | 0 |
| A lossless 100 ms path | 140 | 0 |
| A 250 ms hold every 25 s | 123 | 0 |
| A 250 ms blackout between nodes every 15 s | 247 | 0 to 0.2 |
| `wifi` | 91 | 0.7 to 1.8 |
| 40 ms, 0.5% loss, 128-byte frames | 23 | 0.04 to 0.14 |
| `mobile` without outages | 445 | 69 |

| Streams on clean paths | Simulated at full size, three seeds: 0.2.0, now | Real, 2,000 viewers over 90–180 s: 0.2.0 on one edge, now on two |
|---|---|---|
| `steady-brief`, no buffer | 9.94%, 10.98% (+10.5%) | 32.4%, 35.5% (+10%) |
| `steady-study`, no buffer | 19.38%, 21.63% (+11.6%) | 51.7%, 56.1% (+8%) |
| `steady-study` | 3.66%, 3.91% (+6.8%) | 28.9%, 31.4% (+9%) |
| Release night's new lecture | 2.84%, 2.95% (+4.0%) | Not measured |
| Release night's cluster | 38.16%, 38.73% (+1.5%) | 76.9%, 78.9% (+3%), at scale 0.03 over 540–720 s, with 34 refusals |
| `rough` | 56.62%, 56.25% (−0.7%) | 68.0%, 70.6% (+4%), at scale 0.1 over 180–360 s |

With every viewer on `wifi`, real streams over 0.2.0's simulated clean figure for the same trace were +16%, +17%, +9% and
+20% with the first seed, and +18% and +34% with the second. We did not find the cause of the last.

Our first real runs disagreed with the simulator by up to 22%, where 0.2.0 agreed within 0.2%. They shared cores with other
clusters, as did the last two rows above. The edge used 0.38 of a core, counted its waits for the core as load, and kept
giving up steering. Sampling its `thrifty` gauge showed that. With cores of its own it agrees again.

## The cost of each delay

Simulated streams per playing viewer, from `benchmarks/merging/run.sh`.

| Delay covered | `brief`, no buffer | `study`, no buffer | `study` | Night, new lecture | Night, cluster | `rough` |
|---|---|---|---|---|---|---|
| 100 ms | 9.88% | 19.5% | 3.55% | 2.74% | 38.0% | 55.7% |
| **265 ms** | 11.0% | 21.6% | 3.91% | 2.97% | 38.7% | 56.4% |
| 360 ms | 11.8% | 23.3% | 4.20% | 3.17% | 39.2% | 57.0% |

## Other networks, at 0.3.0

Violations a viewer-hour, by the method of [the manual](../docs/networks.md#rate-violations), with a resend wait of 200 ms.

| Network | Viewer-hours | No buffer | Default buffer |
|---|---|---|---|
| `clean`, `fibre`, or a lossless 100 ms | 9 | 0 | 0 |
| Paths held for 350 ms, beyond the [budget](../docs/architecture.md#the-rate-budget) | 9 | 44 | 34 |
| Links between nodes held for 350 ms every 15 s, or losing 1% | 9 | 0 | 0 |
| Those links blacked out for 250 ms every 15 s | 9 | 0.2 | 0 |
| `mobile` without its outages | 15 | 69 | 68 |

The buffer protects only the screen, which had about an eighth of the violations on `wifi` and `mobile`.
