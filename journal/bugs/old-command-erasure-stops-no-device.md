# After a shard went back, an erasure by 3915fcf's command does not stop a device from saving

**State:** fixed
**Cost:** none

Found by reading, and shown by a test. An upgraded shard goes back in time while a student watches, and the operator then erases her with the command of 3915fcf. Her places are deleted, and none returns. But her device saves its present place without a press of Play.

**Cause.** That command counts its epoch up from the old disks' ticket. So the erasure seems to be from before the loss, and [a later ticket displaces it](mended-erasure-supersedes-lone-device.md).

**Why it is left.** Had the command run just before the disks were copied, on the same day, they would have the same bytes, and the device must then save on. Only an erasure of a later day could be told apart, which was not tried. The present command dates an erasure by the clock, and stops the device.

**Test.** `KnownBug.ADeviceSavesOnOverAnErasureThatAnEarlierReleasesCommandMadeSince`.

**In 0.5.0.** The store refuses earlier commands. `Formats.AReplicaDoesNothingForAnotherVersion`, and `tests/audit/upgrade.py` with the real program.
