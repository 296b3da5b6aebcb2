# After a position expired, an old tab overwrote another device's place

**State:** fixed
**Cost:** see [K1](K1.md)

Found by an independent tester (a model). A laptop slept past the retention period, and its 525 then replaced the phone's acknowledged 40000.

**Cause.** Expiry drops the ticket, so epochs began again at 1, and the edge believed the tab's higher one.

**Fix.** That of [K1](K1.md). **Test.** `Saving.ATicketOfALostRecordDisplacesNothing`, which failed before it. The script and its control exit 0.
