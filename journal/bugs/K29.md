# K29: three tests each failed once

**State:** open

**Cost:** none

Found by those tests. `Proxy.ViewersSurviveAKilledEdge` had a start of 697 ms behind HAProxy on one core. The audit's `devices` and `restless` failed once each.

**Cause.** Unknown.

**Fix.** None tried.

**Test.** None shows it at will.
