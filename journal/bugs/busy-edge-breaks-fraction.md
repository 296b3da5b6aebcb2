# A nearly full edge steers less, and the streams pass the bound

**State:** open
**Cost:** none

Found by an independent tester (a model). With 4,000 viewers of `brief` on one edge core, or on a link that was 88% booked, the worst minute took 103 to 111% of promise 5's bound. With room to spare it took 90%. 3915fcf has the same rule.

**Cause.** Viewers are booked in full batches, and small messages get only the room that is left. A full batch uses up most of what a window may be short, so a stream that is sent in them can hardly be slowed.

**What failed.** I booked the steering too. In the test below the streams then kept the bound, but the edge fed 1,884 of 2,500 viewers, where it had fed them all. A quarter of the students turned away is far worse than 5% more streams, so I did not keep it.

Giving the room to the largest audiences first would not help the tester's edge, which had one lecture. The 480 ms of a window's budget pay for batches, delays and steering, so with no writes to spare, one of the rate, the room and the fraction must give.

**Test.** `KnownBug.AnEdgeThatIsNearlyFullPassesTheBoundOfBrief`, at 105% of the bound. `convoy_steering_share` is below 1 while it happens.
