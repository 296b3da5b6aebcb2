# Two faults of the web player were in the C++ player too

**State:** fixed

**Cost:** none

Found by reading, after both were mended in the web player.

| Fault | Cause | Fix |
|---|---|---|
| A stalled screen went on, and its acknowledged position then fell behind the place | The place was acknowledged while a later save of an earlier frame was on its way | The screen waits for the least position that can end up acknowledged |
| The player left a healthy edge | A save's answer queued behind a lead-in of over 2.5 s | That wait lasts as long as the lead-in's backlog may |

**Test.** `Failures.AStalledScreenWaitsWhileALaterSaveOfAnEarlierFrameIsOnItsWay` and `Failures.ASaveThatWaitsBehindALongLeadInCostsNoConnection`. Both failed before the fix.
