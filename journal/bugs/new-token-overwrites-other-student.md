# After a change of token, one student's place was saved over another's

**State:** fixed
**Cost:** see [K1](K1.md)

Found by an independent tester (a model). A page set Bob's token on Ada's paused player. After a reconnection her frame replaced his place.

**Cause.** The page kept the viewing, and the edge took Ada's epoch for a ticket to Bob's record.

**Fix.** That of [K1](K1.md). It protects a place that Bob has. If he has none, the edge cannot tell this from a device that outlived a disaster,
so the page must also begin a new viewing for a new student.

**Test.** `Saving.ATicketOfOneStudentDisplacesNothingOfAnothers`, which failed before the fix. The script and its control exit 0. They did so with the edge's fix alone.
