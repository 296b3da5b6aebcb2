# A viewing that had played 30 s was pushed out as a glance

**State:** fixed

**Cost:** on a replica that lacks the mark of a replaced row, the count can lift that mark, so the place is offered again. Race 95016231 shows that, and fails without this fix too

Race 92009657 of `Ownership.NoStepOfAClockLosesAPlace` found it, but the clocks play no part.

A page played for 30 s with no save stored, and then started again under the same id. The second sitting's save, with 2 s of play, reached the replicas first, through another edge.
The first sitting's save was acknowledged after it. Yet the row stayed a glance, and four other places pushed it out.

**Cause.** A late save added its runs to the progress, but not its count of frames to the row. In the other order the row keeps the greater count.

**Fix.** It adds both. A replaced row does not get the count, as that would lift its mark.

**Test.** `Rows.ALateSaveOfALongerSittingMakesAGlanceARealPlaceButRevivesNone` fails without the fix. `rows.pml` has no second sitting, and is unchanged.
