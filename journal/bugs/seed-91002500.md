# A refused seek left a scrubbing viewer with no stream

**State:** open

**Cost:** in a full cluster, a viewer who seeks again within a round trip of an admission may freeze until a slot is free

Seed 91002500 found it at 5d30f335, on one stream server of ten slots, with no fault. The viewer sought four times in 0.3 s. Their screen then stood for 0.77 s, and a window was 7.3% slow.
Promise 3 says that a refused seek leaves the old stream playing.

**Cause.** Their own edge admitted the second seek, which ended the old stream. That answer was still on its way when they made the third.
So the player halted a stream that it no longer wanted, and the slot went to somebody else. The last seek was refused, and the player went back to its old place with 0.3 s of video.
Its request for the rest was admitted with patience, and waited 0.8 s for a slot.

**Fix.** None tried. The player could keep the unwanted stream, and so its slot, until the last seek has an answer, and ask that edge first. Both players would have to change.

**Test.** `KnownBug.ARefusedSeekCanLeaveAScrubbingViewerWithNoStream` runs that seed. It showed the same under 20 of 20 shifts.
