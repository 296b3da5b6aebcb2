# K15: an edge's death on a stated link harmed the survivors' viewers

**State:** fixed

**Cost:** An edge's link admits 1 kB/s less for each viewer: 24% fewer viewers of 128-byte frames, and 0.5% fewer of real video

Found by the overload benchmark. `edge-link-stated-kill` with 128-byte frames had 50 to 105 rate violations.

**Cause.** Victims could fill a survivor's link to 92.5%. Their handshakes, and those of the dead edge's waiting crowd, were not booked, and overflowed its queue.

**Fix.** Each place also books 3,000 bytes in 3 s. The row with `--tls --frame-bytes 128 --mbit-s 10`, on four cores:

| | Admitted | Rate violations | Slowest recovery |
|---|---|---|---|
| 3915fcf | 673 | 25 | 2.0 s |
| fe8a7c3 | 666 | 37 | 2.2 s |
| Now, two runs | 506, 511 | 0, 0 | 0.6, 0.7 s |

None of these had a late start. At 30 Mbit/s four cores starved the generator, and 3915fcf had more late starts than fe8a7c3, so the 158 that we once saw were probably the generator's. That size has not run since the fix.

**A lead.** A waiting crowd's retries are still not booked. In one of eight simulated shapes, two edges of 4 Mbit/s with 450 students, a victim then waited 10 s for a place. It did not without this fix. [It has been traced since](waiting-crowd-delays-victims.md).

**Test.** `AdmittingOnAStatedLink.VictimsLeaveRoomForTheHandshakesOfTheRest` fails without the fix. The simulated link loses nothing, so no scenario shows the harm.
