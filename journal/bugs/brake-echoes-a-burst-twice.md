# A burst at a failure cost the rate 20 s later

**State:** open
**Cost:** One window of one viewer had 237 frames at the socket, of the 238 promised

An independent tester (a model) found it, [once](../testing-long-messages.md), among 268 devices on two crowded cores. 0.6.0 was not tried, so it may be as old as [the gap that it follows](seed-719281.md).

| Second | At the web player's socket |
|---|---|
| 12.2 | What its edge sends is lost for 1.5 s. Neither other edge answers its `recover` in time |
| 14.76 | The first edge's 33 frames arrive at once, and it detaches the viewer. Another edge goes on, and hands over at 18.7 s |
| 23.75 to 24.67 | No frames for 919 ms, then 28 within 101 ms |
| 34.23 to 34.68 | No frames for 447 ms, then 14 |

The window from 24.78 s is too slow. It spans no failure of a node that served the viewer, so nothing excuses it.

**Cause.** Inferred from the record: the brake holds frames 10 s after a burst, and lets them go as a new burst. It then brakes for that one too.
A burst of over 25 frames cannot be followed by windows that all hold 238 to 262.

**Test.** None.
