# As a cut of the store heals, a ticket lists none of the student's places

**State:** open
**Cost:** none

An independent tester (a model) found it, in 1 to 2% of tickets. The protocol's page said that all answers but `no_quorum` list the places. Neither player reads a ticket's list.

**Cause.** A save that times out for another reason than a lost quorum gets a ticket, which means "save again". The edge has then read nothing.

**No fix in the product.** The edge cannot list what it has not read, and `no_quorum` would send a stalled viewer back. The page now says that a ticket's list is only the last that was read, which is weaker than before.

**Test.** None.
