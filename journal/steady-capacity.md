# A capacity that changes over minutes

This replaces [the measured room of 0.3.0](measuring-room.md). That room was fitted to the last 1.3 s, so it varied 3.4 times within a
run, and the director followed it. Thrift switched a whole edge between two modes, a link's verdict had five ways to come about,
and every refusal cost a handshake. [The manual](../docs/admission.md) has today's rules and figures.

Figures here are single runs, taken to choose between designs. The local ones shared a busy 32-core virtual machine with builds.

## What went, and what each replacement gained

| 0.3.0 | Now | What it gained by itself |
|---|---|---|
| A line fitted to six readings, the worst of six such lines, and the best for victims | One price, averaged over three minutes | With readings that are 50% off and a stall every 30 s, the room stays within 15% for ten minutes (simulated) |
| Each thread's `schedstat`, with its waits counted as load | The process's and the deciding thread's own clocks | Nothing reads 0 for want of a file. A tunnel's thread on the same core is no longer the edge's load |
| Thrift, with seven thresholds and a second room for the director | Viewers are booked in full batches, and a share of the streams gets what is left | No mode for the director to see. On one core the share settled at 0.75 to 0.95 with no late frame |
| Three exceptions for a burst | A verdict needs work to pile up, and waits 3 s after victims or a shed | The random shortages pass with none of the three, seed 227 included |
| A panel with each link's usual lag, rate and loss, and terms of office | The 64 links with the lowest hashes, and one timed byte on each | A third of the code |
| A retry after 1 to 3 s, with a handshake at every edge | The connection stays, silent, and the wait grows with the crowd | Four machines capped at 30 Mbit/s, rate stated: no violation, where there were 887 of rate, 6,003 of start and 4 of resume |

The code went from 1,586 lines and 79 constants to 1,350 and 35, and the rules for links below took it back to 1,460. We aimed at half the lines and missed:
a seventh of what is left reads Linux's files, and passes are a tenth.

## A light load says little

Our first price was the time that the node ran over the work that it did. Every test passed, as they all fill a node. On 32 equal
virtual machines, an eighth full, rooms then ran from 3,200 to 20,000. The share in use was 0.11 to 0.19 whether an edge had 600 viewers or
3,000, because waking five threads is most of it. So the more an edge was given, the roomier it looked, and the more it was given: the very loop
that the design forbids, only slower.

Our second price was the list's until the node was a fifth full, and the measured one from two fifths. Rooms were then 9,700 to 22,000, which was still
enough for 0.8 handovers a viewer-hour. So the director also ignores differences among edges that all have room for three times the mean.

Over ten minutes a room still ranged by 17% on the median edge, and by up to 46%. Those machines idle at 0.18 to 0.3 of a core, depending on their neighbours,
so they sat just where trust began, and the room multiplied the noise by eight. Now the list stands until the readings disprove it. We replayed one night's records of 43 edges
through each rule. The replay guesses the deciding thread's share from the process's, and gave 16% for the old rule, as the edges had.

| Wake-ups may be all of a share of, and are gone at | Median range | Edges over 15% | In the simulation, whose edges are 40% full and 20 times slower than the list |
|---|---|---|---|
| **0.25, 0.4** | 10% | 3 | Passes |
| 0.3, 0.4 | 9% | 2 | Equal edges report unequal rooms: 127 handovers in a herd, where 96 are allowed |
| 0.33, 0.45 (`experiments/wider_idle_share`) | Not run | 2 of 59 in the next night's records, against 4 | The same, and the room is still moving 30 s after the load has stopped growing |
| 0.25, 0.3 | 11% | 8 or more | Not run |

On the next real night, 52 of 60 edges stayed within 15%, with a median of 10%, and 46 on the night after. **The target is missed on the others.** Of the first eight, one shed for a slow network. In the four others that we
looked at, the room fell when a failure's victims took the edge past a quarter of a core. Any rule must begin to believe its readings somewhere, and a node that sits there is unsteady.
Most of the remaining 10% is real: streams merge, so a viewer costs less.

## How long trouble must last

This is a real trade-off, and we built four rules. A link that a rush overfills by 15% has under a second before its queue overflows. But virtual machines'
networks often carry 60 to 90% for a second or two, and then recover.

| Rule for a link | Rate not stated, 7,500-byte frames: early viewers' rate violations, late starts | On machines that stall |
|---|---|---|
| 1 s, and always by handovers (never landed) | 493, 2,038 | |
| 0.3 s in a rush, otherwise 1 s (`b6f4ad8`) | 168 to 260, none | A hiccup during arrivals made both edges of a small cluster shed, and 45,772 were refused in the next 220 s. At full size, two edges of 32 shed within 300 s |
| 0.3 s in a rush, otherwise 2 s (`f051a10`) | Not run | Three edges of 38 shed in 1,200 s, at 73 to 90%. They made 6,300 of the run's 15,800 handovers |
| **1 s in a rush. Otherwise until it is 500 ms behind** (`3571504`) | See the manual | See [the runs](calm-release-night.md) |

None met the target for an unstated link, and the quick ones harmed the main job. We concluded that only a limit on how fast admissions grow could do both. That was wrong:
all four asked how long trouble had lasted, and none asked what got through. **A hiccup carries less than the link did a moment ago. An overfilled link carries more.** So a rush can be judged at once,
and a hiccup given over two seconds.

A trace of every look also showed that the signs came late. An edge's guard closed over a second after its link had filled, as a link's longer round trip was forgotten whenever
a short message was acknowledged. A stream server took 4 s, as it waited for most links to be late, while BBR put the whole backlog on its largest flow.

| Change, in order | Early viewers' rate violations: `edge-link` | `stream-link` |
|---|---|---|
| Before | 87, 95 | 242, 293 |
| Earlier signs, and a rush is judged after 0.2 s | 10 | 12 |
| No routine move while a ceiling is in doubt. The director had sent a class from the first full edge to the next | 0 | |
| An evicted stream respects the next server's guard, and a server times its bytes a tick sooner | | 0 |

A hiccup during a herd still looks like a rush, so that ceiling is tested within a minute. This has a price: on a real bottleneck the test admits a sixth more viewers, and lets them go again.

**On a new seed the target was met in only some runs**, and on separate machines in none. The manual has the three runs of each row. With 128-byte frames at 10 Mbit/s, 4 and at least 16 of the 286 earliest viewers had a violation.
Four machines capped at 30 Mbit/s had 6,755 rate violations, where `bd9c455` had 3,093, 15 of start and 1 of resume. Each edge shed at about 11 s, and again 25 to 30 s later, when its ceiling was tested.

In a release night at `547d3ae`, one edge of 60 shed for a slowdown of 2.7 s, and 31 s later for "53% in 0.3 s". That took its room to about 400 for the rest of the run, and cost 1,369 handovers. By reading, the second verdict was no rush:
trouble had lasted, but its measurement had just begun afresh, and 0.3 s of it passed for a collapse. Asking for a whole second of measurement should mend that.

We did not build withholding frames from the newest while waiting. To help, it must start before the queue overflows, about 80 ms behind, which most hiccups reach. It then hides whether the link has recovered,
so the newest would stand still for the whole 2 s. It is the one idea that we have for keeping players from dialling anew in a deep hiccup, or for making a halved link cost fewer violations than in 0.3.0.

## A saturated core finished no handshakes

The table below has resume violations on a halved core. We did not see one again, but found a cause that fits: handshakes ran only when the loop had nothing else to do, so a player who had dialled anew could not save
within 5 s. The same made refusals take up to 3.8 s on an edge that was merely full, with 1,066 late answers in one run. With a tenth of the loop's time for handshakes there were 71, at 200 newcomers a second. With a fifth, and
steering that leaves them room, there were none in three runs, and 50 in a fourth.

## The first design against 0.3.0

`benchmarks/overload/run.py --tls --seed 77`, at 0.3.0 and `f2cc3c9` alternately, three runs each on eight quiet cores. Each commit used its own generator and checker.

| Row | 0.3.0 | `f2cc3c9` |
|---|---|---|
| `edge-link`, not stated: rate violations | 323, 383, 324, and 27 of start in one run | **Worse:** 509, 457, 615 |
| among the earliest viewers | 4, 2, 6 | **Worse:** 65, 38, 84 |
| `edge-link-halved`: rate violations | 154, 180, 189 | **Worse:** 276, 279, 280 |
| `edge-core-halved`: resume violations | None | **Worse:** 1, 0, 3 |
| its start violations | About 50,000 | 131, 20, 3 |
| `edge-link-stated-kill`: all violations | About 80,000, with a generator that lagged by 2 to 4 s | None |
| `stream-link-kill`: slowest recovery | 732, 693, 709 ms | 401, 441, 433 ms |
| `slots-kill-edge`: slowest recovery | 443, 508, 444 ms | 440, 509, 441 ms |

## What failed

- **One threshold for a queue, at 45 ms.** We wanted to drop the smoothed round trip, as a slow reader's delayed acknowledgements fake a short queue.
  But an edge's acknowledgements to its stream servers wait in the same queue. BBR slowed down, the queue stayed at 20 to 40 ms, and the backlog
  moved to the servers, which shed 42% and 72% for a bottleneck that was not theirs. The round trip is back, for messages of several packets.
- **"Three quarters of the links are silent" as the sign of an outage.** A class's batch leaves in one burst, of which a halved link drops most. The edge
  took that for an outage for 27 s. Now nothing at all may get through.
- **Telling a server's edges to shed, once.** A stream whose new server refused it stayed where it was. It now goes on asking, or is given up.
- **Letting the newest go, and admitting recoveries as they come.** On a halved link most players dial anew within 1.5 s, so who stayed was chance: 596 stayed while
  older ones went. The edge now remembers for 6 s how old the oldest was that it let go. Moving a place from the old connection to the new was more code, and missed those
  whose old connection had closed.
- **Counting received frames as progress.** An overloaded edge reads first, so it seemed to carry 86% where 69% was true.
- **Judging again as soon as the shed had gone.** The backlog of those who had left was still draining, and a second verdict took 18% more.
- **Trusting the measured price as soon as many viewers had come.** An almost idle edge's price is mostly its loop's fixed cost. When a burst arrived, the edge
  multiplied that price by the new count and refused for half a second. The two-host script test found it, in 2 runs of 6. Trust now follows the highest share of
  a core that the loop has really used, and that test passed 6 of 6. No full-size run has this change.

## A lone edge whose link halves under a class

The audit's `letting-go` needs 31.5% of the viewers kept, and calm after 10 s. Players dial anew from 0.9 s on, and that storm keeps itself going while the link is over about three quarters full.

| Design | Result |
|---|---|
| Keep 85% of what got through, with a batch in one burst | A batch did not fit the link's queue. A second verdict left 30% |
| Spread each batch at the link's rate, and wait 2.25 s | By then 36% got through, and 23% stayed |
| Measure in the first second, judge at 850 ms behind, and spread the retries of those let go | One run passed. In the next 40% stayed, the storm lasted 9 s, and a second verdict followed |
| Keep the measured ceiling, and shed extra until the backlog has gone (`experiments/catch_up_room`) | Calm after 6 s. But the link then refilled to 85%, and both runs had late frames: 4 and 136 violations |
| **Under 55% is a collapse: judge at 1 s, and take 40% for what fits** | A third stays, and it is calm after 5 to 7 s |

The 40% is fitted to this case, and wastes a third of a link that has really halved, until its ceiling is tested. Two runs in three then still failed, with too many frames long after the trouble. A copy's turn comes sooner when
others leave, so a stream that is spread now keeps the fast side's margin. And a gap that the brake made itself was, with the path's delay, past mending, so players now always report those.

## A failure on top of a stated link

`edge-link-stated-kill` with 128-byte frames had no violation on eight quiet cores at `f2cc3c9`. On six busy ones it had 105 of rate at 30 Mbit/s, and 50 and 54 at 10 Mbit/s. In the run that we looked into, the victims of the edge's death
overflowed a survivor's queue for 2 s. At 10 Mbit/s the code from before these changes had 103. We did not run that at 30 Mbit/s, so a regression there is not ruled out.

## A second verdict on too short a measurement

In the seventh full-size run one edge shed again 31 s after its first verdict, by what had got through in 0.3 s. By reading, `judge_trouble` takes a collapse for proven when the trouble
has lasted a second, although its measurement began later. Requiring `std::min(lasted, trouble_) == kLasting` passes the simulation's tests. It has had no real run, and is not made.

## A drain that hung

A stream server's drain asks another server for each stream. One whose cache was cold said so, and was never asked for that stream again, and the loop
stopped at the first stream that had nobody left to ask. It now asks again, as the first request has warmed the cache.
