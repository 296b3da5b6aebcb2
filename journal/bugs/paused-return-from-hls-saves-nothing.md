# Back from HLS in a pause, the player showed a place that it had not saved

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The usual player came back at 1:21, and a reload opened at 0:00. HLS saved no place, so none that was acknowledged was lost.

**Cause.** Only a viewing saves, and none began until Play.

**First fix.** A viewing began paused, and saved the place with the age of that pause. If the cluster refused that viewing, the place still waited for Play.

**Fix.** [HLS saves its own place](hls-saves-no-place.md), and a paused player returns only once that is stored.

**Tests.** In `web/test/browser/fallback.test.ts`, "a return in a pause goes on with the same place", and "a return in a pause waits until the place is saved, and needs no room for that".
