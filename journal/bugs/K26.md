# K26: the rate breaks past one delay of 250 ms in 10 s

**State:** open

**Cost:** none

Found by runs under the link emulator. It happens about once a viewer-hour on `wifi`, and 69 times on `mobile`, where starts can also be late.

**Cause.** [The budget](../rate-budget.md) covers one such delay. No sender can keep arrivals within 5% across an outage of over 500 ms.

**Fix.** None. Between 250 and 500 ms there is a trade, which [the budget's designs](../rate-budget.md#the-designs) measured: whatever a window keeps for delays is taken from steering, and so costs streams. Rough paths already get 360 ms.
Beyond 500 ms, a window that ends as the outage does lacks too many frames, unless the stream was running fast just before it. A sender cannot foresee the outage, and no stream can always run fast.
A start cannot be on time if its path is out for those 500 ms.

**Test.** `KnownBug.ADelayOfMoreThanTheBudgetBreaksTheRate` and `KnownBug.AStartIsLateWhileItsPathIsOut` are expected to fail. Each allows only its own symptom, in the first case at the socket alone, and the student then continues from their place.
No test shows a class on slides, or the streams of an audience on Wi-Fi.
