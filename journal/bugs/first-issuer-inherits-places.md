# A cluster's first `issuer` got the places of a platform that had none

**State:** fixed
**Cost:** a platform that gains an issuer must set `former_issuer = "none"` to keep its places. An edge with no issuer also asks the store which was first

Found by an independent tester (a model). After a move from HS256 tokens to Moodle, 10 of 10 new students continued at a stranger's place.

**Cause.** An edge with no issuer recorded nothing.

**Fix.** Having no issuer is an issuer, called `none`. In a store whose choice 3915fcf made, `none` still shares the plain ids, since its students' places are there.

**Tests.** `Issuers.APlatformWithNoIssuerIsKeptApartToo`, which we did not run without the fix. `StoreCommands.AnotherIssuersStudentsInheritNoPlaceAndTheFirstOnesKeepTheirs`
asserted the bug in its first step, and now asserts the opposite. The script and its control exit 0.
