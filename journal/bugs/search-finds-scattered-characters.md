# Search found the scattered characters of a Thai or Chinese word

**State:** fixed
**Cost:** the index of such captions also holds each row of two and three characters

An independent tester (a model) found it. A search for 数学 or สมการ gave five moments without the word, and left out the one with it.

**Cause.** Each character was a word, and words may come in any order within five cues. [The same mistake](transcript-box-finds-unspoken-words.md) had been mended in the transcript's box alone.

**Fix.** A sought run of such characters must stand in a row. A space, a mark or the end of one cue may divide it, in the transcript's box too.

**The first fix caused two bugs**, which another tester found. It missed a word that a line or a cue divided (`search-misses-wrapped-words`).
And the index knew only single characters, so a search read most of a course: 0.7 s for five characters in 100 hours, and over 30 s for 300, while all other searches waited (`one-search-holds-all-others`). Pairs in the index mended that for Chinese, where the worst search then held others for 650 ms on busy cores. A third tester found that pairs do not narrow Thai (`thai-search-holds-all-others`), so it holds triples too. The worst search of 100 hours then took 63 ms.
A run that spans three cues is not found.

**Test.** `CaptionIndexTest.TheCharactersOfAWordWithoutSpacesMustBeInARow`, `SuchAWordMayBeDividedByALineOrACue` and `Sought.AsksTheIndexOnceForEachRowOfUpToThreeCharacters`.
