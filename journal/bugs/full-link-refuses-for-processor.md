# An edge whose link was full refused seeks and resumes for want of an idle processor

**State:** fixed

**Cost:** None

Found by an independent tester (a model). After an edge's death, 136 refusals said `short_of: processor` with 0.2% of it booked, and the operator's counter did too. 3915fcf does the same.

**Cause.** `Admission::book` leaves the link out for a viewer whose rate does not grow, and named the tightest resource only after that. So it could never be the link, although the link had lowered the level.

**Fix.** The resource is named from the whole load. The same requests are refused as before, which is [still open](full-link-locks-out-paused-viewer.md).

**Test.** `Admitting.ASeekThatAFullLinkRefusesDoesNotBlameTheProcessor` fails on the old code. The tester's script and its control exit 0.

**Left.** By a tester's reading, a seek that the processor refuses now names the link if the link is fuller still. It was not run.

**Later.** Such a seek is admitted. `Admitting.ASeekTakesNothingFromTheReserveOfALink` checks that, and what a newcomer is told.
