# Delays that pile up in the brake

## The problem

The fourth [full-size night](calm-release-night.md) had 1,627 unexplained rate violations, 1,489 of them on one starved load generator. We had put them down to
the generator. Sorting them by sign showed otherwise: **1,360 had too many frames**, which the brake exists to prevent whatever the path does.

They fell on 192 students, nearly all on the busiest lectures. A student had none for minutes, and then one in almost every window, up to 65.

A brake passes each delay on to the window after it, and a fast stream gives back only 28 ms a window. So a viewer whose frames are often late falls further
behind all the time. At 920 ms the brake gives way. [The budget](rate-budget.md) had a cure, which slowed the stream to +3.3%, but only if a quarter
of its viewers lagged. One viewer in a class got no help. The tests kept 21 s between delays, so none saw it.

Our first guess was wrong: that the player's idea of the quickest transit had gone stale. That would give single violations, on any lecture.

## The options

| Option | Verdict |
|---|---|
| Let the brake hold more | It only postpones the end, and a burst of over 24 frames breaks a window by itself |
| Give the viewer a stream of their own | It costs a stream and a slot for each poor path, without bound. Not built |
| Slow the stream from a lag of 655 ms, where one more delay would fill the brake | Too late. The next delay hits the burst that the brake has made, and the simulated viewer had 237 frames |
| The same from 360 ms, unless one delay alone made the lag | The lag is reported again 10 s later with no delay beside it, so the exception only postponed the slowing |
| **From 360 ms, for any one viewer, to the standing margin** | Kept. It is what a player who does not report gets already, so the vote and its margin of 150 ms went |

300 real players chase in two classes, 18 s apart. One generator of six is stopped for up to 220 ms at a time, with 2 to 30 ms between, for 200 s. One run each:

| | Overfull windows of its 50 players | Violations of an undisturbed generator's 50 |
|---|---|---|
| Before | 750 | 0 |
| After | 0 | 0 |

The price is that one poor path can hold a class to +2.1% for as long as it lags. `ABadLink` required that this never happens, and let that viewer's rate break. It
now bounds the slowing.

## Too few frames

Nearly all of the other 267 met a hold of 140 to 250 ms at the probe. A viewer's frames wait longer than a bare datagram, since a machine that has been stopped
has a backlog, and only 15 ms were left for that. Those machines' viewers had all reported their paths as rough, but were under a quarter of their streams.

So that vote went too: one rough path gets its stream the margin of 360 ms. Such a stream closes at 5.7% and not 6.7%, and sends four frames a message and not five.
We did not measure this change alone. With 2,000 players on `wifi`, where the vote was nearly always won, the two changes together gave 39.2% streams
against 40.3% (`steady-brief`, no buffer, one run each on two crowded cores).

The probe had a fault of its own. It stamped a datagram when it was sent, so a sender that was stopped for 160 ms and a path that then held it for 200 ms
made two events, and neither was beyond the budget. It now stamps the time at which the datagram was due. This explains more violations than before.

## A queue that never empties

The next night had 19 unexplained violations, all on three edges whose machines lost a fifth to a half of their time. Of them 15 were overfull, and 9 came in one
moment: that machine got its time back, and a queue that had stood in its tunnel for minutes was gone. So our first guess was right as well. Every transit that the players
had seen included some of the queue, and they took the least for the path's quickest.

| Option | Verdict |
|---|---|
| Remember the quickest transit for longer | No help to a viewer who is admitted behind the queue, and clocks drift |
| Report at once when a quicker transit is seen | That transit is already the violation |
| Bound it by the time at which the request was sent | Certain, but it doubts a whole round trip, so every distant viewer would lag |
| **Doubt it by the median delay, up to 40 ms** | Kept. A queue wavers, and a clean path pays a millisecond or two |

21 simulated viewers chase behind queues of 30 to 90 ms that end at once. Each had an overfull window before, and none has now. With the plain median one of them failed when
another change drew the run anew, so what is beyond 8 ms now counts twice. The seventh night had the plain median. A queue whose floor is well above its wavering, or over 48 ms, can still overfill one window when it vanishes.
