# Two claims in flight got tickets for ever

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. A player written from the protocol got over 400 tickets, and no acknowledgement.

**Cause.** Each claim drew a new offer, which voided the one whose answer was on its way.

**Fix.** An offer stands until the first place moves.

**Test.** `Saving.AnOfferStandsWhileASecondClaimIsOnItsWay`.
