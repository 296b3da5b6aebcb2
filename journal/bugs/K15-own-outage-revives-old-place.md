# A late save brought back a place that had been replaced

**State:** fixed
**Cost:** one more round trip for a viewing that plays on after its place was replaced. If its page closes just then, that unacknowledged save is dropped

An independent tester (a model) showed it. After a student's outage, TCP delivered the old connection's save when a reload had already continued from that viewing.

**Cause.** The record keeps no trace of a replaced viewing, so any save of it was listed anew.

**Fix.** A viewing that may have had a place, and has none, gets one behind the first only by a save that came within 3 s after a ticket. A dead connection answers no ticket.

**Test.** `Saving.ALateSaveBringsBackNoPlaceThatWasReplaced`. The players in `saving_test.cpp` and `lockstep_test.cpp` now answer such a ticket.

**Second fix.** Two late saves that arrived on either side of the ticket passed for its answer. A ticket now has a `stamp`, which its answer repeats. `Saving.ASecondLateSaveDoesNotPassForTheAnswerToTheFirstOnesTicket` shows it.

**Third fix.** A late pause with the epoch 0 was still listed at once, as it may be the only save of a page that has closed. [The note of a place that has left](retried-pause-revives-place.md) now tells the two apart.
`Saving.ALateFirstPauseBringsBackNoPlaceThatWasReplaced` shows it.
