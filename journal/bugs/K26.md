# K26: the rate breaks past one delay of 250 ms in 10 s

**State:** open

**Cost:** none

Found by runs under the link emulator. It happens about once a viewer-hour on `wifi`, and 69 times on `mobile`, where starts can also be late.

**Cause.** [The budget](../rate-budget.md) covers one such delay. No sender can keep arrivals within 5% across an outage of over 500 ms.

**Fix.** None tried.

**Test.** `KnownBug.ADelayOfMoreThanTheBudgetBreaksTheRate` is expected to fail. No test shows the late starts.
