# A blackout of 500 ms between nodes interrupts viewers

**State:** open

**Cost:** time

A lead from an independent tester (a model). We repeated it with `convoy net clean --nodes rtt=1,blackout=500/12` and 200 viewers: 308 interruptions and 73 rate violations in 70 s, and no wrong frame, late start or lost place.

The rate is promised across a blackout of 250 ms, and an edge gives a server up after 820 ms of silence. TCP's second try can come 400 ms after a blackout ends, so 500 ms of loss can be 900 ms of silence. The manual said only that a stall of 600 ms moves nobody, and now tells the two apart.

**Fix.** None tried. An edge holds about half a second of each stream. To outlast 900 ms it would have to hold twice that, and wait longer before it gives a server up, which would come out of the 3 s for every real failure.
That is a trade and no proof, and a longer blackout would beat any such figure.

**Test.** `KnownBug.ABlackoutOfHalfASecondBetweenNodesBreaksTheRate` is expected to fail. Only the rate breaks, nobody goes back, and no place is lost.

## A distant bucket

With the bucket 100 ms away, 9 of 60 cold starts were refused. Such a start takes two requests in turn, and an edge has 300 ms to answer. The manual asks for a bucket within 60 ms.
Fetching both at once would need the index before the start, for every lecture, and was not built.
`test_a_slow_frozen_or_absent_store_refuses_cold_starts_and_spares_cached_streams`, in `tests/library`, checks that a slow bucket breaks no promise, and that the lecture starts afterwards.
