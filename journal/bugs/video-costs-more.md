# Stored video costs more than in 0.6.0

**State:** open, and not traced

**Cost:** 7 to 19% more processor time at edges and stream servers together, in five pairs of runs. In a sixth it was 9% less

`benchmarks/video/run.py` showed it, on six cores of an AMD EPYC whose other cores were busy with tests. The versions ran in turn, the new one first, with seeds 8411 to 8413.
No run had a refusal or a violation. Our time limit cut off nginx's third round.

| µs for a viewer's second | Edge | Stream servers | Both |
|---|---|---|---|
| `8b048f88` | 250, 269, 264 | 116, 113, 117 | 366, 382, 381 |
| 0.6.0 | 210, 230, 251 | 98, 100, 105 | 308, 330, 356 |
| An nginx cache and its origin | | | 713, 714 |

Three more pairs ran on six cores of an otherwise idle machine of that kind, 0.6.0 first, with seeds 8421 to 8423. They had no refusal or violation either.

| | Edge | Stream servers | Both |
|---|---|---|---|
| `8b048f88` | 246, 260, 245 | 113, 115, 112 | 359, 375, 357 |
| 0.6.0 | 273, 226, 211 | 122, 105, 105 | 395, 331, 316 |

At `fdc39342`, on a quieter day, Convoy took 264, 279 and 270, the cache and origin 552, 549 and 538, and one nginx alone 205, 210 and 207.

**Cause.** Unknown. A lone stream now runs 2.6% fast, which explains at most that much. [The cipher's prefetching](../less-work-for-a-message.md#video-the-cipher-waited-for-memory) gained a tenth on a Xeon, and was never timed on an EPYC.

**Test.** None. The benchmark takes both programs.
