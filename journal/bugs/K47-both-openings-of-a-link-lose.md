# Two openings of one link both lost

**State:** fixed
**Cost:** opening a link takes two writes of the store, where it took one

An independent tester (a model) found it. Of 300 links that were opened at two edges at once, 21 to 50 signed nobody in.

**Cause.** An attempt won only if it found itself alone.

**Fix.** The attempts [agree on a winner](../one-time-links.md#two-openings-together). Records of earlier releases keep their outcome.

**Test.** `LinkRace.ExactlyOneAttemptWinsAndStaysTheWinner` tries 5,000 orders of messages, and fails without the fix. `SignIns.OfTwoWhoOpenALinkTogetherExactlyOneIsSignedIn` no longer allows two losers.
