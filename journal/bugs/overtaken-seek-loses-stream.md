# A refused seek stalled the screen, if the one before it had been admitted

**State:** fixed

**Cost:** For 500 ms after a viewer seeks away, a shared stream holds the last 500 ms of its frames

Found by the seeds on a server of 10 slots. With the two-device students, 10 of 4,000 failed. We had blamed those devices for taking the reserve, which was wrong.

**Cause.** Seven were one case. A viewer on a shared stream seeks twice within a round trip. The edge admits the first seek onto a passing stream, and refuses the second. The player goes on with the old video, whose stream has
moved a few frames on, and so is owed a stream of its own. Nothing had booked that.

**Fix.** The old stream holds what it sends for 500 ms, and takes the viewer back as one who is behind. The frames that were missed are flagged as late, so the brake keeps the rate.

Two more failures were the checker's. It did not count the place of a viewer who was let go while waiting for a stream, and so saw "5 s of play without a save" where the saves were under 5 s apart.

**What is left.** One of the 4,000 still fails: a playing viewer's buffer fills, the player halts, and its next request finds no slot. A scrub of over 500 ms does the same. Holding frames for longer would not help, as a brake
can spread less than a second. Asking again at each such halt was not tried: it would keep the slot from newcomers, but could not make one.

**Test.** `Overload.ARefusedSeekLeavesTheOldStreamPlayingThoughTheOneBeforeItWasAdmitted` and `WaitingForAStream.AVictimsPlaceIsTheEndOfTheBuffer` fail without their fixes.
`KnownBug.AReserveOfOneSlotLetsAScreenStall` shows the long scrub, and no longer searches seeds.

**Later.** With no slot free, a seek no longer leaves companions for a passing stream. It is refused, and the old video plays on. The test is now `Overload.ALongScrubStallsNoScreenThoughTheReserveIsOneSlot`.
