# A late save brought back a place that had been replaced

**State:** partly fixed
**Cost:** one more round trip for a viewing that plays on after its place was replaced. If its page closes just then, that unacknowledged save is dropped

An independent tester (a model) showed it. After a student's outage, TCP delivered the old connection's save when a reload had already continued from that viewing.

**Cause.** The record keeps no trace of a replaced viewing, so any save of it was listed anew.

**Fix.** A viewing that may have had a place, and has none, gets one behind the first only by a save that came within 3 s after a ticket. A dead connection answers no ticket.

**Test.** `Saving.ALateSaveBringsBackNoPlaceThatWasReplaced`. The players in `saving_test.cpp` and `lockstep_test.cpp` now answer such a ticket.

**Not built.** A list of replaced viewings in the record. It changes the format, and enough reloads outrun any bounded list.

**Second fix.** Two late saves that arrived on either side of the ticket passed for its answer. A ticket now has a `stamp`, which its answer repeats. `Saving.ASecondLateSaveDoesNotPassForTheAnswerToTheFirstOnesTicket` shows it.

**Left.** A late pause with the epoch 0 is listed at once, as it may be the only save of a page that has closed.
The edge has the same save and the same record in both cases, and dropping it would lose a sitting. It goes behind the first place. `Saving.KnownBugALateFirstPauseBringsBackAPlaceThatWasReplaced` shows it.
