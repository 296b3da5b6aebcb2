# A resume after a refused seek was judged against the old place

**State:** fixed
**Cost:** none

Seed 2348 found it at b530689b, in a disaster. A viewer who had seen no frame sought frame 592, was refused, paused, and resumed. The player showed 592, and the checker wanted 0.

**Cause.** It was a false alarm. After a refusal the checker expects the old place. With no video to fall back on, the C++ player keeps the seek, but named it again to the checker only at a retry.

**Fix.** A pause, a change of speed and a stop name it too. The resume would be too late, as the pause saves that place, and may be admitted there.

**Left, by reading.** The checker works out a skip's target by itself, so a skip in that same state would be judged from the old place. No seed has shown that.

**Tests.** `ASeekThatOutlastsItsRefusal.*`, and the seed.
