# A search missed a word that ran over three cues, or had a variation selector

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. 机器学习方法 was not found in the cues 机器, 学习 and 方法, nor 葛城 with a variation selector after 葛.

**Cause.** Since [such a word's characters must stand in a row](search-finds-scattered-characters.md), it was followed into one more cue only, and the selector counted as a character between the two.

**Fix.** Edges and the transcript's box follow a word to the end of a passage, and leave variation selectors out.

**Test.** `CaptionIndexTest.SuchAWordMayFillAPassage` and `AVariationSelectorDividesNoWord`, and "such a word may fill a passage…" in `web/test/matches.test.ts`.
