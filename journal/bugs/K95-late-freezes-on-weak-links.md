# On a slow link the picture froze about 11 s after a start or seek

**State:** partly fixed
**Cost:** on the model links of 0.8 to 1.5 Mbit/s, the first step up comes 1 to 4 s later

[The comparison with 0.4.0](../links.md#measured-again-in-chromium) showed four freezes on `weak`, all 10.9 to 13.7 s after an action.

**Cause.** The model link of `web/test/renditions.test.ts`, at 1 Mbit/s with a queue of 250 ms, freezes at 10.9 s too: at the very frame of a step up that has waited for its cushion.
The step's key frame overflows the queue, so a packet is sure to be sent again. The player allowed only 30% of the time for that, as it weighed the risk by the square of the share of the link that the rendition takes.

**Fix.** A rendition that takes two thirds of the link gets all of that time.

| Model link, kbit/s | Starts of 17 that froze, before | After | Mean time of the first step, s |
|---|---|---|---|
| 800 | 0 | 0 | 6.4, then 10.4 |
| 1,000 | 1 | 0 | 5.4, then 7.6 |
| 1,500 | 9 | 0 | 3.9, then 5.0 |
| 3,000 | 10 | 0 | 2.4, then 2.4 |

**Left.** The comparison in Chromium was not run again. Its late seeks on `mobile` are not traced: 19 of 24 were on time, where 0.4.0 had 24 in that run and 20 in another, which may be chance.

**Tests.** "so does one on 1000 kbit/s whose key frame alone overflows the queue", and the same at 1500 and 3000.
