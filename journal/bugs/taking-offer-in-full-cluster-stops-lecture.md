# In a full cluster, "Continue from 20:01" ends a playing student's stream and gives their place away

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger:** the edge is full, and newcomers keep asking. A student who is playing takes the offer of their other place.

**Expected:** it plays from there, or is refused and plays on.

**Got:** the lecture stops, a newcomer gets the place, and 15 s later the student still waits.

**Runs:** 3 of 3. The control seeks to the same frame, which plays.

**Cause:** `Session.takeOffer` (`web/player/session.ts`) retires the viewing first. The next one asks as a `start`, on a new connection and with no pass, so it is a newcomer.

**How ordinary:** the manual's own example of two devices, at a peak.

**Test.** `tests/open_bugs/pages/taking-offer-in-full-cluster-stops-lecture`, which is expected to fail.
