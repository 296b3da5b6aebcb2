# In a full cluster, "Continue from 20:01" ends a playing student's stream and gives their place away

**State:** fixed
**Cost:** none

An independent tester (a model) found it, and wrote this account.

**Trigger:** the edge is full, and newcomers keep asking. A student who is playing takes the offer of their other place.

**Expected:** it plays from there, or is refused and plays on.

**Got:** the lecture stops, a newcomer gets the place, and 15 s later the student still waits.

**Runs:** 3 of 3. The control seeks to the same frame, which plays.

**Cause:** `Session.takeOffer` (`web/player/session.ts`) retires the viewing first. The next one asks as a `start`, on a new connection and with no pass, so it is a newcomer.

**How ordinary:** the manual's own example of two devices, at a peak.

**Fix.** The new viewing takes over the old one's connection, which holds the place, and the slot of a stream that was the student's own. The old viewing's last save is sent on it, and repeated on a connection for saving alone, which needs no room.

**A shared stream** frees no slot, so with none free that student still stood waiting. Such a stream now flows on until the new viewing is admitted. A refusal hands it back to the old viewing, with the frames that came meanwhile, as after a refused seek.

**Tests.** "taking an offer in a full cluster keeps the student's room there" and "an offer that finds no slot leaves a shared stream playing" in `web/test/places.test.ts`.
