# Students with no issuer share places with a first issuer that 0.3.1 chose

**State:** fixed
**Cost:** on such a store, an edge with no issuer needs `platform.former_issuer`

It is the remainder of [an earlier fix](first-issuer-inherits-places.md). 0.3.1 stored both its first issuer's students and those with no issuer under their plain ids, and recorded only the issuer.

**Why no rule mends it.** Take two stores of 0.3.1 that name one issuer. In the first, that platform's student 17 saved a place. In the second, the issuer was tried and taken out again,
and a student 17 with no issuer saved the same place. The disks have the same bytes. An edge with no issuer must hide the place in the first, and offer it in the second.
Giving `none` a prefix would hide every acknowledged place of the second. Doing so only for new saves would still offer the stranger's place in the first.

Only the operator knows. A platform that is given any issuer of its own is kept apart.

**Attempt.** The prefix was tried. It ended the sharing, and `Issuers.APlatformWithNoIssuerKeepsWhatItStoredAfter031HadChosenAnother` then lost its acknowledged place. It was undone.

**Fix.** The edge asks the operator. It reads and saves nothing, and ends with the two values that `platform.former_issuer` can have.

**Test.** `Issuers.InAStoreOf031APlatformWithNoIssuerWaitsForTheOperatorsWord` and `SignIns.AnEdgeWithNoIssuerEndsUntilItIsToldWhoseAStoresPlainIdsAre`.
