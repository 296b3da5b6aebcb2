# A class that started at once on moving video lost the pace

**State:** fixed

**Cost:** None

Found by an independent tester (a model). 39 viewers were admitted onto one stream with key frames of 44 kB, on a stated 50 Mbit/s. 6 to 11 lost the pace at the socket, by up to 5.6%.

**Cause.** [The booking of key frames](key-frames-overfill-link.md) left out 265 ms of a stream's rate, and allowed a queue of 130 ms on top. On a full link the two together pass the covered delay.

**What failed.** Each of these had one run of the script, and admitted 37.

- Leaving out only 130 ms of the rate gave 4.7%. It also made classes on slides smaller than an existing test allows.
- Booking at least half of each key frame, so that whole ones fit in 265 ms, gave 6.2% on a busy machine.

As both admitted as many, the pass may have been chance, and the bound on key frames alone may not be enough. Neither was kept.

**Test.** `KnownBugOfASlide.AClassOnMovingVideoNeedsLongerThanTheCoveredDelayForAKeyFrame` is expected to fail. It checks the time that the copies need, as the simulated viewers keep the pace.

**Later.** [The link's debt](../link-pacer.md) counts whole key frames, of moving video too. The test is now `AdmittingToASlide.AClassOnMovingVideoNeedsLessThanTheCoveredDelayForAKeyFrame`.
