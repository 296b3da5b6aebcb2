# A nearly full edge steers less, and the streams pass the bound

**State:** fixed in simulation, narrowly. The real programs were not measured again
**Cost:** streams, and on that core some refusals

Found by an independent tester (a model). With 4,000 viewers of `brief` on one edge core, or on a link that was 88% booked, the worst minute took 103 to 111% of promise 5's bound. With room to spare it took 90%. 3915fcf has the same rule.

**Cause.** Viewers are booked in full batches, and small messages get only the room that is left. A full batch uses up most of what a window may be short, so a stream that is sent in them can hardly be slowed.

**What failed.** I booked the steering too. In the test below the streams then kept the bound, but the edge fed 1,884 of 2,500 viewers, where it had fed them all. A quarter of the students turned away is far worse than 5% more streams, so I did not keep it.

Giving the room to the largest audiences first would not help the tester's edge, which had one lecture. The 480 ms of a window's budget pay for batches, delays and steering, so with no writes to spare, one of the rate, the room and the fraction must give.

**What helped.** Later, [saving the writes on the largest audiences first](../company.md#a-nearly-full-edge) brought the simulated link to 97%.

**A full core** still passed it, as simulated under 2,500 viewers in the sixth minute.

| Booked | Streams, over the bound | Refusals in six minutes |
|---|---|---|
| 79% | 99.4% | 265 |
| 83% | 100.5% | 1,695 |
| 85% | 101.3% | 2,792 |

`convoy_steering_share` is about a half while that happens.

Messages of up to twelve frames and fewer beats then made the same viewers cheaper. The core of the last row takes 97.9 to 98.4% of the bound with three seeds, and refuses about 300.
Cores that are 7, 14 and 21% slower take 99.1, 99.4 and 99.0%, with 648, 2,157 and 5,171 refusals (one run each). So it is not just that the core has more room.

**Tests.** `Fraction.AnEdgeWhoseCoreIsNearlyFullKeepsTheBoundOfBrief` has the core. `Fraction.AnEdgeThatIsNearlyFullKeepsTheBoundOfBrief` has the link. Both check that no other promise breaks.
