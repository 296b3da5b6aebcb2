# The transcript's box missed Korean and Arabic words, and parts of compounds

**State:** fixed

**Cost:** none

Found by an independent tester (a model). It also emptied during the first three keys of most searches.

**Cause.** It had been given the edge's rule of whole words and beginnings, which only an index needs.

**Fix.** Any part of a word counts again. The folding of letters and the passages of five cues stay.

**Test.** `web/test/matches.test.ts`, "it finds any part of a word". An earlier test demanded that "values" miss "Eigenvalues", which was this bug.
