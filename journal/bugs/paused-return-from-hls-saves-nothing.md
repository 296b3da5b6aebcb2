# Back from HLS in a pause, the player showed a place that it had not saved

**State:** fixed
**Cost:** such a return asks an edge for one picture

An independent tester (a model) found it. The usual player came back at 1:21, and a reload opened at 0:00. HLS saves no place, so none that was acknowledged was lost.

**Cause.** Only a viewing saves, and none began until Play.

**Fix.** If the place has moved on HLS, a viewing begins paused, and saves it with the age of that pause. A play and a pause at once would have saved it as of now, and so before another device's later place.

**Limit.** If the cluster refuses that viewing just after it has admitted the probe, the place waits for Play as before.

**Tests.** In `web/test/browser/fallback.test.ts`, "a place that was reached on HLS is saved at a return in a pause", and the next.
