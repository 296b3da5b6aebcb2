# Refused newcomers booked lead-ins that were never sent

**State:** fixed

**Cost:** A request may be refused for its lead-in after a stream has been opened for it

Found by an independent tester (a model), in the fix for [lead-ins](lead-ins-overfill-link.md). While 200 newcomers waited for slots, a quarter of the playing viewers' seeks were refused on a link that was 40% used.

**Cause.** A lead-in was counted at the door, before a slot was sought, and never taken back.

**Fix.** It is counted, and checked once more, just before `admitted`. Taking it back at a refusal would not have been enough: newcomers queue for a scarce slot for up to 250 ms.
A start with patience, which brings no lead-in, is no longer charged for one.

**Test.** `AdmittingOnAStatedLink.StartsThatFindNoSlotBookNoLeadIns` fails without the fix. The script and its control exit 0.
