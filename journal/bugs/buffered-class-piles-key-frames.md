# A class on a slide that leaves its buffers together escapes the booking of key frames

**State:** open

**Cost:** None

Found by an independent tester (a model). 64 viewers of a slide skipped back 8 s and chose speed 1.25, on a stated 50 Mbit/s. About half lost the pace, by up to 7.8%. 3915fcf has it too.

**Cause.** A request with patience is admitted before the moment of its key frames is known. `Plays::open_for` then seats all who are parked within 2 s on one stream, and nothing splits a class.

**Not fixed.** No fix was tried. By reading, a cap on that class is not enough: companions are promised one slot between them, so the rest would need slots that nobody kept, and by then they cannot be refused.
The promise would have to count a slot for each full class, and their streams would have to start apart.

**Test.** `KnownBugOfASlide.AClassThatLeavesItsBuffersTogetherOverfillsALinkAtEveryKeyFrame` is expected to fail.
