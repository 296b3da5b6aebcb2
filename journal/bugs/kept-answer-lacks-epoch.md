# An answer with `kept` had no `epoch`

**State:** fixed

**Cost:** ten bytes in each answer to a superseded viewing

Found by an independent tester (a model), whose client failed at the first such answer. So did the clients of two earlier testers, which work with 0.6.0. The protocol says to keep that answer's epoch. No release had the bug.

**Cause.** The field was left out when it was 0. Up to 0.6.0 it never was 0 in that answer, and with rows it nearly always is. A client in JavaScript that takes the higher of two epochs gets `NaN`.

**Fix.** An answer with `kept` always has `epoch`.

**Test.** `Wire.EdgeMessagesSurviveARoundTrip`.
