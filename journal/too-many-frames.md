# Too many frames

## The problem

0.3.0 gave viewers over 262 frames in 10 s, and its checkers excused most of it. A full-size run had 336 such windows.
We tightened both checkers first: a stream server's failure excuses no overfull window, and a silence no longer hides one.

| Cause | How we knew |
|---|---|
| An edge sent all that it held when a stream server was lost | 274 frames in a window, with a killed server |
| An edge gave up a server whose echo was 400 ms late, while its frames still came | 19 times in that run, which made about 320 of its windows |
| A handover's history was put on the new edge's clock by one message | 264 frames when `admitted` came 55 ms late |
| A recovery, a change of rendition and a rewind forgot the history | By reading, and then in four simulated seeds |
| A standing queue passed for the path's quickest transit | 264 frames in the audit's `letting-go`, for viewers admitted while it stood |
| The screen of a player with no buffer ran at 4.8%, which is 263 frames | One simulated seed |

## A lost stream server

Held frames now leave on schedule, the brakes stay, and the first missing frame waits for the acknowledgement. With 300 real
players on the `study` habit and the busiest server killed (`convoy bench --fault 22:kill:stream`, seed 77, one run each, 70 victims):

| | 0.3.0 | Now |
|---|---|---|
| The fullest window | 274 | 262 |
| Runs with an overfull window | 29 | 0 |
| The longest gap at a socket | 538 ms | 230 ms, which is a batch |

A server that does not echo is now kept for as long as it delivers. One that is really deaf stops by itself, so it is replaced after 0.8 s and not 0.4 s.
Moving its streams at 400 ms would be invisible too, but a one-way stall would then move hundreds of streams for nothing. We did not build that.

## The history

| Option | Finding |
|---|---|
| Bound the quickest transit by when the request was sent | Cured the late `admitted` in a trial. But the first batch can leave before the history arrives |
| Ages inside `play` | Up to 500 entries do not fit in 2,048 bytes, and buckets of 125 ms would hold frames for that long. Not built |
| **Holds, sent just before `play` on its connection** | Chosen. They need no clock, and err late by a round trip, once. As fields of `late`, a 0.3.0 edge ignores them |

We guessed that a recovery needs no history, as it follows a gap. After a failed handover that gap is only 200 ms, and two of 2,000 seeds overfilled a window.
A recovery now sends holds when it is admitted. A rewind changes the frame numbers, so at first its stream only rested for 500 ms. [That was not enough](#a-window-across-a-rewind).

## A delay that is past mending

A burst of 25 frames leaves no room between 238 and 262, so a brake can only repeat the gap 10 s later. In `letting-go` that made 13 to 26 violations a run,
gaps of 1.0 s and windows of 237 frames. A brake now makes a gap of 920 ms at most, and players leave longer bursts out. (A flat 700 ms of delay, with which the runs below were made, gave up on bursts that could be mended.) Our first try had the edge
leave them out, but it can only guess when a frame was due on a stream that has since changed its rate. Two of three runs then had no rate violation.
The third had 257, as too few viewers were shed and the link stayed full.

## Who judges a burst

With twelve frames a message, the players' rule [left out bursts that could be mended](bugs/long-stall-overfills-a-window.md). In the simulation, twenty lone viewers each had one stall, at different moments.
These are the violations at the socket, as too many + too few frames. A silence of over a second is a violation too, which no rule changes and the table leaves out.

| Stall, ms | Players leave out | Every burst is braked | **The edge leaves out** | Messages in 94 s, first and last rule |
|---|---|---|---|---|
| 400 | 0 + 4 | 0 + 4 | 0 + 4 | 4,658, 4,658 |
| 500 | 2 + 8 | 0 + 8 | 0 + 8 | 4,760, 4,833 |
| 600 | 7 + 13 | 0 + 13 | 0 + 13 | 5,010, 5,235 |
| 800 | 16 + 13 | 0 + 13 | 0 + 13 | 5,441, 6,056 |
| 1,000 | 20 + 3 | 0 + 8 | 0 + 8 | 5,935, 6,769 |
| 1,200 | 20 + 0 | 7 + 13 | 7 + 9 | 6,129, 6,907 |
| 1,500 | 20 + 0 | 20 + 20 | 20 + 2 | 6,197, 6,273 |
| 3,000 | 20 + 0 | 20 + 20 | 20 + 0 | 7,438, 7,406 |

- **Braking every burst doubled the violations after long stalls.** The brake gave way after 920 ms, so the window was too full all the same, and the wait left the next too empty. So the rule moved to the edge, and was not just deleted.
  The edge's guess of when a frame will be due now only matters near a second, where either choice breaks a window.
- **No rule had an echo**: no bad window began after the burst's own. Viewers who chased a class gave the same picture, with 2 + 19 against 20 + 7 at 1,000 ms, and no gain from 1,200 ms on.
- **A mended stall costs messages**, up to 42 for each viewer, as a brake that lags needs short ones for a window or two.
- **Longer stalls cannot be cured by a brake.** Holding such a burst whole would trade a window that is too full for one that is too empty, and keep the viewer behind the stream for a minute. We did not build that.

Real players of `study` with no buffer, half of them alone, for 135 s on the emulator. `5d30f335` and the new rule ran side by side on two cores, but for the first row, where they ran in turn.

| Network, viewers, seed | Too many frames at the socket | All violations, socket + screen | Packets, thousands |
|---|---|---|---|
| Replayed stalls, 400, 2 | 75 → 7 | 376 + 81 → 349 + 111 | 842 → 865 |
| The same, 3 | 50 → 2 | 373 + 111 → 305 + 95 | 921 → 942 |
| The same, 4 | 57 → 7 | 406 + 136 → 329 + 93 | 1,046 → 1,033 |
| The same, 5 | 47 → 3 | 337 + 90 → 338 + 114 | 883 → 879 |
| `wifi`, 400, 3 | 0 → 0 | 1 + 1 → 0 + 0 | 880 → 919 |
| `wifi` with frames of 5,000 bytes, 150, 2 | 2 → 2 | 6 + 0 → 7 + 1 | 1,980 → 1,978 |
| `mobile`, 300, 2 | 63 → 2 | 314 + 225 → 294 + 240 | 812 → 782 |
| The same, 4 | 61 → 7 | 317 + 220 → 293 + 246 | 883 → 894 |
| `mobile` with frames of 5,000 bytes, 150, 3 | 149 → 31 | 497 + 164 → 405 + 169 | 2,098 → 2,087 |

Behind stalls, overfull windows fell by 92%, but all violations by only 9%, and in two runs of four not at all. Some of those windows seem to have become ones with too few frames.
On `mobile` the screen had 3 to 12% more violations in all three runs, which we have not explained.

## One player

The C++ player held back a doubted edge's frames, and asked anew after 760 ms of them, which kept its figures clean. It now takes them as the web player does, and
both ride out outages of a second. So the checker changed: the burst that a failed edge had sent belongs to the failure, and promise 4 is then judged on the screen.
That also removed seed 14311's recovery of 3.02 s, in which the player waited out a store with no quorum for the held frames, and again for its recovery.

## Stalls of 600 ms

Silence counted 700 ms from the last message, so a batch of 200 ms and a stall of 600 ms moved the viewer. It now counts from when the next message was due. A frozen edge
is therefore noticed up to 240 ms later on a batched stream, and 400 ms later by a viewer who gets only beats.

That leaves little room in one case: a victim who waits out the store at an edge that believes others can save, and again at the next. It took 3.15 s in one of 2,000
seeds, with an edge cut off while the quorum came and went. Sending victims on after 300 ms failed, since that belief is sound only after a second without a quorum:
they went round three edges.

## A sweep of 6,400 seeds

It found six faults.

| Seeds | Fault | Change |
|---|---|---|
| 1161, 2161 | A victim met a silent edge, one that sent it on, and a whole second without a quorum: 3.6 s | For the save that comes with a recovery, that second counts from the edge's first probe that found no quorum. It gets at least 300 ms |
| 4181 | The same, and then a wait of 500 ms for larger audiences. The edge had been deaf, and took the loss of every server for a lack of slots | It counts again as the servers return |
| 4672 | A woken edge took old answers to its probes for fresh ones, so others sent victims on in vain. And an edge that started in the outage waited the whole second | Such answers are ignored, and that edge counts from its start |
| 4861, 5011 | An edge fell silent as the store lost its quorum. On its last report the director drained all the others, and routes named only the dead one | A silent edge is no witness |
| 3391, 4373, 4551 | A pause or seek went unsaved while a player with no connection waited out a back-off | A pause, seek or stop connects at once |
| 1623, 5655 | An edge froze for just under the 0.8 s at which it lets go. It woke to say `interrupted`, and the player dropped its recovery for an edge with no source | The player leaves that edge, as it does after `detached` |

We first shortened every write in a known outage. That changed which of two devices claimed first as the store came back, and gained nothing for those who are not victims.
It also gave seed 2602 an overfull window, which the next section explains.

In the last row the screen had gone on from an acknowledged place. The checker took the silence and the interruption for one outage, and asked for a second acknowledgement.
[Later seeds](#a-sweep-of-fresh-seeds) did the same with frames just before `interrupted`.

## A window across a rewind

We rebuilt the dropped change, and ran seed 2602's faults about 500 times with other network delays and least waits. Five runs had 263 to 267 frames in a window, all in one way.
A handover met an interrupted stream, the viewer recovered, and the new gathering sent them back 200 ms after their last frames. The rest of 500 ms applied only to a stream that had
run, and the holds named frames far ahead. The server's freeze, which we had blamed, only added a burst. Today's least wait is 300 ms, so it was still reachable after a burst,
although 2,900 runs that aimed at freezes never met it.

A longer rest would cost victims time, and no rest covers a burst of 900 ms. So the edge and both players now renumber their holds by the step. All five runs then passed.

## A sweep of fresh seeds

Nine of 16,600 seeds from 700000 on failed, at four commits. Each passed at its own commit after its change, and 3,000 more then passed.

| Seed | Fault | Change |
|---|---|---|
| 701621 | Going back without a quorum withdrew a seek that was on its way. The C++ player stood still for good | It leaves the request alone, as the web player does |
| 702335 | A crowded edge declined a screen that was running dry, as it had an edge already. That one was cut off from every server: 5.9 s without a frame | After a failure, the request says so |
| 700876 | `interrupted` made a player give up a first frame that the edge held: 588 ms | It waits for a held frame |
| 711101 | An edge failed between a lead-in and its first frame: 1,439 ms, and 516 ms with the first change alone | The wait runs on through a lead-in, and is shorter for a distant viewer |
| 723841 | A late refusal gave a silent second edge the whole wait of a first: 3.04 s | It keeps the short one |
| 730592, 732685, 733362 | An edge froze for 0.75 to 0.82 s. Its servers had let go, since they count from its last orders, but it woke to send stale frames and then `interrupted` | It counts from those orders too, and detaches its viewers |
| 700352 | The C++ player forgot between viewings that an edge was dead: 507 ms | It remembers, as the web player does |

A new viewer in the last case would still be late. That takes a dead edge, a replica that is cut off, and round trips of 120 ms to the edge and 40 ms between nodes.
