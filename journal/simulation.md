# What the simulated cluster found

The edge, the store, the director, the player and the checkers each passed their own tests before
they first ran together in virtual time. Then every fault-free seed passed, and 188 of the first 500
seeds failed. Counts below are seeds of those 500, or of later sweeps of 1,000 to 6,000.

## Faults in the product

| Seen | Cause | Change |
|---|---|---|
| Viewers went on unsaved after a stream server's crash (98 of 500) | The edge's held frames followed `interrupted`, and passed for the recovery. **Recovery times would have read near zero** | Held frames go first |
| Over 3 s without a frame (28 of 500) | An edge cut off from every stream server kept taking its viewers back | It sheds them, and players ask it last |
| "Continue" started from an old place (3 of 500) | A stopped viewing's unanswered save outlived a newer viewing | [Ordering viewings](late-claims.md), with three more like it |
| A resume hung for seconds | Under a one-way cut the edge kept beating, which the player took for progress | Only an answer stops the hedge |
| A play was refused with slots free | The same, between an edge and a stream server | Deliveries echo the latest orders |
| +5.8% at a socket with nothing failed | A handover was timed from one slow handshake, so the new edge ran 480 ms ahead | `admitted` says when the frame is due, and the player checks it |
| +5.2% after a handover | The old stream was interrupted after the offer, and fell 370 ms behind it | An interruption drops the handover |
| +5.5% after a short freeze | The edge made up half a second in one burst | Past 300 ms, the schedule slips |
| −6% for a viewer whom no failure had touched | They merged onto a stream that had just sent its held frames early, which the planner did not know. Our own first fix caused it | Such a stream stays out of the planner for 5 s |
| +5.7% after a server was cut off for 0.4 s | The late frames left in a burst, on a stream steered fast | A stream that its server starves for 80 ms slips |
| Frames before the acknowledgement | A periodic save crossed `interrupted` and passed for its answer. It took viewers 80 ms away to show | The answer names the frame, and a victim who gives none is detached |
| Over 3 s after two crashes in a row | Back-off grew across recoveries that had succeeded; only one failed edge was remembered; victims were told to wait as long as newcomers | All three changed |
| Refusals after 519 ms and 2.2 s | Some edges were full, and the player waited for a dead one | It refuses at 470 ms |

Most needed two faults, or a fault during a handover. Several showed in one seed of thousands.

It also found seven false alarms in the checkers, three of them with a second failure inside one rate
window.

## Faults in the simulation

- **Planted bugs were caught only by luck.** With general faults, the two store bugs first showed at
  seeds 18 and 42, and after unrelated changes at 78 and 909. Viewers who keep playing overwrite a
  lost save within 5 s. A tenth of the seeds now strike the store alone, with students who watch for
  a moment and continue later. Both bugs then showed at the first such seed.
- **"Half the edges remain" counted edges that no map named.** A node that restarts while no director
  is elected is of no use until one is. The generator now leaves half of the *known* ones.
- **Long delays were first put between all hosts**, which no cluster has, and a "continue" behind a
  frozen edge was refused after 521 ms. They are now on the viewers' links alone, and four times as long.
- **Wrong clocks were for a while kept out of the power-loss seeds**, which hid a way to lose a
  position. They are back, and [the edge now gives way in doubt](late-claims.md).

With viewers 80 ms away and two or three fresh failures in one request's path, plays were answered after
534 and 641 ms. Distant players now hedge earlier, and we have not seen it since. The margin is thin,
and the generator still tries it.

## What it missed

Real processes found two faults that it could not. A busy edge took healthy stream servers for dead,
because their bytes lay unread behind 3,000 victims who were saving in step; here code takes no time.
And a refused viewer could start on one second of buffer and then stall; random seeds judge only
wrong answers when slots run short.

At commit `cc4533e`, sweeps failed about one seed in 5,000 to 10,000, each time for a new reason. One of
those, a rate violation, vanished with the next change before we had looked at it.

## Taking the excuses away

An audit with real processes then found a viewer who went on unsaved, which 6,400 seeds had passed.
The seeds that lost a quorum or ran short of slots were judged only for wrong answers, so whole
branches of the recovery had never been held to a promise. The checker also excused a late first frame
near any failure, and a dial cost one round trip where TLS takes three.

We removed that excuse, put the 10 ms between nodes back, charged for handshakes, and added two
weathers in which every promise is judged: no quorum, and overload. We expected the start promise to
fall apart without its excuse. It failed in 1 seed of 4,000. The new weathers failed in 18 of 600 runs.

| Seen | Cause | Change |
|---|---|---|
| Screens stalled under overload, with no fault | Newcomers took the slots of viewers who were playing from their buffers | [Promised slots](scarce-slots.md) |
| "Continue" was refused after 520–600 ms | A second edge gave the store its full 300 ms, though the player had spent 150 on the first | A request says how much time is left |
| A first frame after 522 ms, with TLS | The player guessed a handshake at two round trips | Three |
| A resume took 749 ms | It waited for the next frame of an edge that had just died | Only a frame in hand absorbs an action |
| A seek took 941–1,062 ms | The edge died between `admitted` and the first frame, and the player began a calm recovery | It asks again at once, with a victim's priority |
| A rewind passed the acknowledged position | The acknowledgement came from the old edge, during a handover | The player goes back further by itself |
| 3.7 s without a frame | A retried save hid the store's refusal, and the victim was detached as slow | A refusal stands until an acknowledgement |
| 3.1 s without a frame | The player waited twice more for a store that had just refused | It goes back at once, and an acknowledged place needs no save |
| 3.0 and 3.5 s without a frame | One edge was silent and one full, and the player gave up just before the third answered | It hears that edge out |
| A seek was saved after 1.2 s | Full edges refused a connection for saving alone | Those get the victims' room |
| A refusal after 536 ms | Two edges failed in turn, and the third was asked too late to answer | The hedge is timed from the deadline too |
| 3.4 s without a frame | A resume during a recovery was told to wait as long as a newcomer | It asks as a victim |
| 3.0 s without a frame | The second round began with the edge that had been silent in the first | That edge goes last |
| 12 s without a frame | A long route named three edges for the band: two dead and one full | A fourth comes from another band |
| 4.0 s without a frame | Five refusals before the start counted towards the recovery's back-off | The two are kept apart |
| A skip began 15 frames too late | A refused resume kept its frame through a rewind | It moves with the screen |

We could have ended every late start by letting the player call its own time-out a refusal. That would
turn each slow start into a kept promise, so the checker still counts it as broken.

Four more were false alarms. A stopped viewing's connection was reported as the one serving the viewer.
The save of a rewound place was not counted as a save. And an edge that froze 7 ms before its first
recovered frame arrived was taken for a failure already spent. A late answer was matched with an earlier
player's save of the same number.

Four seeds among about 60,000 remain unfixed, all late and none wrong. Each had two edges fail in one viewer's
path, or one fail at a round trip of 80 ms or more: first frames after 515 and 529 ms, a recovery of 3.4 s
with a route that named only the dead edge, and a save about 1 s overdue. A fifth, a recovery of 3.2 s
during a slow claim, passed when an unrelated change gave it a new run, and has no fix of its own.

At `003e9cc`, seeds 0 to 6,399 pass, and 2 of the 30,000 from 100,000 on fail. Both are recoveries, of 3.0 and
3.2 s, in which an edge fails while the store has no quorum and the viewer has nothing acknowledged. They
are not fixed.
