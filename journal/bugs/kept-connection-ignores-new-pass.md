# A victim was refused on a connection that had shown an older pass

**State:** fixed
**Cost:** one more signature is checked for each request

An independent tester (a model) found it. An edge refused a seek, and the player kept that connection. When their own edge died, it was refused there as a newcomer for a minute.

**Cause.** A connection kept the first pass that it had shown, until that ran out.

**Fix.** The later pass counts.

**Test.** `Admitting.AKeptConnectionHonoursALaterPass` holds it. A test of the same steps failed before the fix. The script and its control exit 0.
