# With no quorum, victims of a brief cut went on after 3.1 s

**State:** fixed
**Cost:** the second save may get only 0.3 s to find a quorum, as a recovery's does

Seed 77019221 found it. One of two edges heard nothing for 0.73 s, while the store had no quorum and a stream server was dead. Five viewers had no frame for 3.02 to 3.14 s.
Seed 2822 met it later, with 3.145 s.

**Cause.** A routine save was on its way as the cut began, and the stalled screen's save came behind it. Each took a second to get `no_quorum`, and only the second could send the viewer back,
as [an old answer has sent viewers back wrongly](old-no-quorum-answer-sends-back.md).

**Fix.** If a write finds no quorum while a playing screen's `awaited` save waits behind it, such saves are written as a victim's for the next second. The store's client does not wait out a known outage again for those.
Seed 2822's viewer now goes on after 2.45 s.

**Wrong guesses.** An edge that was cut off answers with tickets for a second. Hastening one save alone earned it a ticket, and its repeat took a full second: 2 of 24 shifts still failed.
Hastening it only after a spoken `no_quorum` left 2 of 40.

**Test.** `Simulation.AStalledScreenDoesNotWaitOutNoQuorumTwice` and `Saving.ASaveThatAScreenAwaitsBehindOneWithNoQuorumIsWrittenAsAVictims`, which both failed before. Seed 77019221 failed under 31 of 40 shifts, and now under none of 80.
