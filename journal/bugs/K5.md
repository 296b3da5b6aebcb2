# "Continue" returned a save that was answered with `ticket`

**State:** fixed
**Cost:** see [K1](K1.md)

Known from [the design](../ownership.md). An independent tester (a model) saw it in 94 of 150 races (`known-K5`).

**Cause.** The edge stored a save before it learnt of the rival's higher ticket.

**Fix.** Since [K1](K1.md) a replica that holds a higher ticket does not store the save. The script now sees it in 0 of 150 races, as does its control.

A replica that the rival's ticket has not reached yet still accepts the save, so an unacknowledged save can be read, as after any timeout.
That displaces no acknowledged place unasked. The save is under a ticket that was granted, and the answer that granted it showed every save that a lower
ticket can have acknowledged. `tests/model/ledger.cpp` judges each write that an edge sends under a real ticket, acknowledged or not, against what that
viewing had been offered. It found nothing in 40,000 seeds.

**Test.** `Saving.ASaveUnderATicketThatAnotherHasPassedIsNotStored` failed before the fix. It replaces a test which asserted that the save was stored.
