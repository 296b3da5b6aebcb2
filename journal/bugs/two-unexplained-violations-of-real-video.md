# Two rate violations among 5,000 viewers of real video

**State:** open, and not traced

**Cost:** two windows, in 29.9 million frames

[One run on separate machines](../../docs/scale.md#real-video) had them, at `90be114`, and the probe explained neither.

**Cause.** Unknown. The repository has no record of that run beyond its totals, and we have not repeated it. The probe explains only a stall that is longer than the budget, so two shorter ones in a row would pass unexplained. That is a guess.

**Test.** None shows it.
