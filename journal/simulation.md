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

At commits `8e46ef4` and `cc4533e`, seeds 0 to 6,399 pass. Sweeps just before the first failed about one seed in 5,000 to
10,000, each time for a new reason, so more are likely. One of those, a rate violation, vanished
with the next change before we had looked at it.
