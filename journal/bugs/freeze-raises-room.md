# After a freeze of 0.6 s, an edge reckons its room about 6% larger

**State:** fixed
**Cost:** The edge may admit a few more viewers than it should, out of the fifth of its processor that it keeps free

In simulation the room rose from 83 to 88 with one seed, and from 86 to 91 with another. With no stall it ended where it began.
A freeze of 0.3 or 2.5 s, or a cut of 0.6 or 2.5 s, changed it by at most 2. It was not looked for on a real cluster.

**Cause,** a guess from reading. The room rises for about 10 s after the freeze, when streams may go in smaller messages. Those are booked as more work.
The simulated processor pays mostly for bytes, so a unit of work then seems cheaper. A wrong guess was that the room was still settling.

**No fix was tried,** as it was found after the code was frozen.

**Test.** `KnownBug.AShortFreezeRaisesAnEdgesRoom` has the limit of 5%. Until it is mended, `Calm/Stalls` allows this one stall a rise of 10%.

**Later.** That guess was wrong too: messages stayed at three a second. A freeze puts all streams' batches at one moment, so a reading of 250 ms holds one batch or none. Readings were weighed by the work done in them, so the cost in the empty ones went uncounted.
They are now weighed by the booked work. Over eight seeds the rise was 2.3 to 11.4%, and is −2.3 to 4.5%. `Calm/Stalls` allows 5% again, and `Calm.AShortFreezeDoesNotRaiseAnEdgesRoom` judges the mean of the eight.
