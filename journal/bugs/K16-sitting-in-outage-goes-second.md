# A sitting within an outage stayed behind an older place

**State:** fixed
**Cost:** one more round trip for such a pause

An independent tester (a model) showed it. "Continue" began at the place of the device that had played earlier.

**Cause.** Only a ticket proved that a viewing had played after the first place was saved, and a paused player takes none.

**First fix.** The web player named the first place that it knew of, and overtook it unless it had moved. A page that was loaded in the outage knew of none, nor did the C++ player, and the rule [caused another bug](earlier-pause-overtakes-later-device.md).

**Fix.** That bug's: a pause says how old it is.

**Test.** `Saving.ASittingWhollyWithinAnOutageGoesFirst`.
