# The search found words that were not spoken

**State:** fixed

**Cost:** at worst a search scans the stored words of the lectures that its token opens

An independent tester (a model) found it. "internationalization" found "internationalism", and a thirteenth word was ignored.

**Cause.** Words were cut at twelve letters, and searches at twelve words.

**Fix.** Every word is sought, and each row that the index proposes is checked against whole words. The index still cuts them, because a prefix with no index of its own is gathered anew at each step.

**Test.** `CaptionIndexTest.AgreesWithAPlainScanOfRandomCaptions` and `EveryWordOfALongSearchCounts`.
