# A blackout of 500 ms between nodes interrupts viewers

**State:** not a bug

**Cost:** none

A lead from an independent tester (a model). We repeated it with `convoy net clean --nodes rtt=1,blackout=500/12` and 200 viewers: 308 interruptions and 73 rate violations in 70 s, and no wrong frame, late start or lost place.

The rate is promised across a blackout of 250 ms, and an edge gives a server up after 820 ms of silence. TCP's second try can come 400 ms after a blackout ends, so 500 ms of loss can be 900 ms of silence. The manual said only that a stall of 600 ms moves nobody, and now tells the two apart.
