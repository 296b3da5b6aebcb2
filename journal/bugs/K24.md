# K24: multicast broke the rate with 20,000 viewers

**State:** open

**Cost:** none

Found by the multicast benchmark. Two runs had 243 and 1,098 violations where unicast had none.

**Cause.** One is known. A lost datagram is noticed and repaired out of the same 265 ms that cover a delay. So a stall of the player's machine that a unicast viewer outlasts breaks the rate if it meets a repair.
Those runs had both: their hosts kept the cores waiting, and there were 8,371 and 41,965 repairs. In the simulated cluster, stalls alone broke multicast no more than unicast, and late datagrams alone broke nothing.

That may not be all. The simulated windows are too slow, and the real runs' first examples were 6% too fast. We saw fast ones in simulation only with [stalls of 700 ms or more](stolen-time-breaks-promises.md), on unicast.

**Fix.** None tried. The repair's time would have to come out of steering, which costs streams. An independent tester (a model) found nothing with real multicast under loss, holds, drains and kills, at a far smaller size.

**Test.** `MulticastWithStalls.KnownBugARepairAndAStallTogetherBreakTheRate` is expected to fail, for the rate alone. Since messages have had twelve frames, it accepts broken windows on the screen too, and not only at the socket. They must be too slow, by under 7%. `MulticastWithStalls.ViewersWithCopiesKeepTheRate` is its control.
