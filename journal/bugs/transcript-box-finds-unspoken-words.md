# The transcript's box showed Chinese and Thai lines that lack the word

**State:** fixed

**Cost:** none

Found by an independent tester (a model). 数学 found five lines, of which one has it.

**Cause.** Each character was a word, and words may come in any order within five cues.

**Fix.** A run of such characters is one word.

**Test.** `web/test/matches.test.ts`, "the characters of a word without spaces must be in a row".
