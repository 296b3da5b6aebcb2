# As a cut of the store heals, a ticket lists none of the student's places

**State:** fixed, in that the ticket says so
**Cost:** none

An independent tester (a model) found it, in 1 to 2% of tickets. The protocol's page said that all answers but `no_quorum` list the places. Neither player reads a ticket's list.

**Cause.** A save that times out for another reason than a lost quorum gets a ticket, which means "save again". The edge has then read nothing, and that looked like a student with no places.

**Fix.** Such a ticket has `"unread":true`. Every other lists what the store has just said. The edge cannot list what it has not read, and `no_quorum` would send a stalled viewer back. A client that does not know the field sees what it did before.

**Test.** `Saving.ATicketListsThePlacesOrSaysThatTheyWereNotRead`.
