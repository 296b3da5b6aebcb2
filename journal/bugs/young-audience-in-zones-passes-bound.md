# A young audience in zones passes the bound on streams

**State:** open
**Cost:** none

An independent tester (a model) counted 17.4·√P streams for 1,800 viewers of `brief` in three zones, against 17. No networks were listed.

| Six edges, from 240 to 480 s | No zones | Three zones |
|---|---|---|
| Real programs on two cores, worst minute over the bound, one run each | 96% | 107% |
| Simulated mean, seeds 7 and 8, in √P | 16.5, 16.9 | 17.1, 17.5 |
| The same from 900 to 1,500 s | 14.5, 14.5 | 14.5, 14.5 |

The real run with zones was short of processor time, and also broke the rate 1,416 times.

**Cause.** Not traced. Everybody arrives within 20 s, and the streams are still merging. With zones the director hands over 40% fewer viewers meanwhile. No fix was tried.

**Test.** `KnownBug.AYoungAudienceInZonesPassesTheBoundOfBrief`, which takes the worse of those two seeds, and also shows that it heals. The figures above are from before messages had twelve frames.
