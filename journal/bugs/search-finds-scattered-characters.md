# Search found the scattered characters of a Thai or Chinese word

**State:** fixed
**Cost:** the index knows only single characters, so a search for a rare word of common ones reads most of a course's captions. That was not timed

An independent tester (a model) found it. A search for 数学 or สมการ gave five moments without the word, and left out the one with it.

**Cause.** Each character was a word, and words may come in any order within five cues. [The same mistake](transcript-box-finds-unspoken-words.md) had been mended in the transcript's box alone.

**Fix.** A run of such characters is one term, and a sought run must lie within one.

**Test.** `CaptionIndexTest.TheCharactersOfAWordWithoutSpacesMustBeInARow`.
