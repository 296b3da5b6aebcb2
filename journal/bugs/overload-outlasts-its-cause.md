# An overload outlasted its cause

**State:** partly fixed
**Cost:** a node whose idle time misleads it may shed again. It then waits four times as long

An independent tester (a model) let other programs take nine tenths of both edges' cores for 10 s. From 20 to 30 s after they had left, 193 of 2,016 viewers were fed, on cores that were 7% busy.

**Cause.** Shedding sets a ceiling, which rose only by the clock: over 2 minutes, or 15 if it was found twice, as it is in any overload of a few seconds.

**Fix.** A processor's ceiling doubles each second once the cores have had idle time for 2 s, and their readings show that they could now carry what they failed to. It goes no higher than those readings show.

**Wrong guesses.** Three simulated edges that keep 30% of their cores for good were still cutting viewers off 15 s later in 8 of 36 seeds.

| The ceiling rises | Seeds |
|---|---|
| Whenever there is idle time | 8 of 18 |
| If the readings show 1.8 times the ceiling | 15 of 36 |
| If they show what failed, or four times the ceiling | 7 of 36 |

The first draft also went by means that still held the cheap work from before the trouble, and rose to twice what fitted.

**Still open.** A link gives no such reading, and nor do cores that another program keeps busy. Their room still returns by the clock.

**Tests.** `Comeback.ThoseWhoWereLetGoAreFedWithinTwentySecondsOfTheCoresReturn`, and three of `Capacity`.
