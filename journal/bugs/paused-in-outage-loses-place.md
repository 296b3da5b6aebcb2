# A pause before a viewing's first acknowledgement was not saved

**State:** open

**Cost:** none

Found by an independent tester (a model). With no quorum, a student started at another moment, played and paused. The store kept
their earlier place, and the player spoke of another device. No acknowledged place is lost.

**Cause.** Only a viewing that is playing may take up a ticket. That rule keeps a delayed request from displacing a later device's
place, and the player cannot tell its own earlier sitting from such a device.

**Fix.** None yet, and none was tried. It needs a change to the ownership rule and its model: for instance, a paused viewing might
displace exactly the record that it was offered before it played.

**Tests.** The suite `KnownBug` in `web/test/consent.test.ts` shows it.
