# The search missed words that were two cues apart

**State:** fixed

**Cost:** a larger index: see [the search's design](../caption-search.md)

An independent tester (a model) found it. A quarter of such pairs were missed, though each word alone was found.

**Cause.** The index had fixed passages of five cues, which overlapped by one.

**Fix.** A row has eight cues and the next four, so every run of five lies in the row that it begins in. The index only proposes rows, and their stored words decide.
The transcript's box had looked for parts of words in single cues, and now has the same rules. Both leave out the readings of rubies.

**Test.** `CaptionIndexTest.AgreesWithAPlainScanOfRandomCaptions`, and `web/test/matches.test.ts`.
